# `--expires 30M` granted for 30 months

Found by independent models, through the CLI. `humantime` reads `M` as months and `m` as minutes, and the manual names no units.

An expiry with the unit `M` is now refused, with a message that names `min` and `months`. The agent shares that parser, and `import` takes no durations. Timeouts keep the unit, because a long one allows nothing.
`unit_that_may_mean_minutes_or_months_is_refused` failed before. A caller that meant months must now write them out.
