# A serving copy that loads outgrow passes its limit by over a tenth

Status: open

- **Found by** a review of the copy's bounds. The causes were found by reading.
- **How it shows.** The manual allows a copy a tenth more than its limit during loads. In a test, a load of 1,000 long literals took a copy to seven times its limit before it was stopped.
- **The cause that is fixed.** A load asked for room once in 4,096 terms of each file, whatever their length, so nothing bounded the excess. It now also asks for each batch that it reads, of about 256 KiB. So does a build. `RewriteThrottleTest.aLoadOfFewLongTermsIsStoppedWithinAStep` failed before.
- **What is left.** A load learns what a step takes only by making it, and is stopped after the step that passes the tenth. A step is a chunk, or 2 MiB of terms, for each thread. By reading, writes that the feed carries do not ask at all, and a check each second ends a copy that they have taken a fifth over. Answers stay right either way.
- **Not done.** Keeping a step's room free would let a copy of under about 20 MiB for each thread take in no load when nearly full. Failing the allocation itself would stop a rewrite halfway.
- **Test.** `RewriteThrottleTest.aLoadThatDoesNotFitIsStoppedWithinATenth` is expected to fail.
