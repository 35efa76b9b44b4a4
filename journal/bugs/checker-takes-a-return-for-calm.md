# The checker judged a gateway's first seconds back as settled

Status: fixed

- **Found by** repeating `OutlastedFeedTest`, three at once on eight cores.
- **How it showed.** Two runs of three broke "once conditions have settled, every gateway answers mostly from copies", with 31 of 55 and 36 of 58 answers. All of those came within 13 s of the gateway's return, while it built its copy.
- **Cause.** The checker's. It took conditions to be unchanged from a lone fault's start until its episode was healed. But `outlast-feed`, `miss-feed` and `long-pause` lift themselves, up to 23 s earlier. Plans were compared over the same wrong span.
- **Fix.** An episode notes when its fault was first lifted, and the minute starts again there, as after any other change.
- **Test.** `VerdictTest.aFaultThatLiftsItselfChangesTheConditions`
