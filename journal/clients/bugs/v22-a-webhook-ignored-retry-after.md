# A webhook ignored 410, 429 and Retry-After (V22)

> A watch now leaves its receiver alone when that asks for it. No rest is longer than an hour, or than a minute while an alarm is owed.

## The problem

Each delivery was retried by its own timer, whatever the answer. A receiver that said 429 with `Retry-After` went on being called, and so did one that said 410. The Standard Webhooks convention asks a sender to heed both.

## The options

| Option | Verdict |
|---|---|
| Disable the endpoint at a 410, as the convention suggests | Rejected. A watch has one receiver, and a proxy's mistake would end its alarms for good, against L |
| Obey `Retry-After` without a bound | Rejected. One header could outlast a time lock |
| Delay only the delivery that was refused | Rejected. The other deliveries would keep calling |
| **One rest for the whole receiver, with bounds** | Chosen |

A 410 gives an hour. A 429 gives what `Retry-After` says, as a number or a date, or else 10 s. Nothing is dropped meanwhile.
