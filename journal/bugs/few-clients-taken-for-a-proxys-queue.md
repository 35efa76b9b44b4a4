# A few clients behind nginx were taken for a queue in it

`BalancersTest` got one 429 with a few clients that each awaited their answer. No other rule gives those words to so few requests, so the rule on `X-Request-Start` is the likely cause; the run itself was not traced.

That rule took any wait that grew for 0.3 s for an overload. On a busy host, the waits of a few clients do so by chance. Now the wait times the rate, which is the queue's length, must also reach 96 requests, as for a gateway's own queues. `ProxyQueueTest` failed without that.
