# On full cores, a waiter's 429 took over a second

Status: fixed

- **Found by** the fault checker, in seeds 9403 and 9603.
- **How it showed.** 16 of 9,202 and 5 of 8,095 refusals took 1.0 to 1.3 s.
- **Cause.** Waiters were refused after 0.6 s, and with the cores full the way there and back took 0.3 to 0.6 s more.
- **Fix.** A lane that has lately refused has no burst to outlast, so it refuses waiters after 0.3 s. Seed 9603 then had none of 10,722 over a second, in one run. Seed 9403 was not run again.
- **Test.** `LaneTest.aLaneThatIsAlreadyRefusingKeepsNoWaiterForLong`
- **Cost.** Within two seconds of a refusal, a stall of 0.3 s refuses more.
- **What remains.** No margin is enough on a machine that is starved: see [cold-start-gives-timeouts](cold-start-gives-timeouts.md).
