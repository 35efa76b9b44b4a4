# A client's `--max-cores` held back others, and missed its background fills

Status: fixed

- **Found by** reading the scheduler against the views and the result cache.
- **How it showed.** In tests only. Other clients waited for an equal query, a fill or a view's turn that ran at the limited client's pace. A fill in the background, of up to a minute, was charged to nobody.
- **Fix.** A waiter leaves work that another's limit holds back. Work in a view's turn runs unhindered, and is charged afterwards. A background fill runs on its client's account.
- **Test.** `SharedWorkTest`, `FiberMutexTest`, `ViewsTest.aFillOutlivesItsQueryIfAnotherWaitsForIt`
- **Not tried.** A limited client's turn among rival updates, or at scarce memory. Their leases end after 5 and 20 s.
