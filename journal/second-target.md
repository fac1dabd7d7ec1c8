# The second target

## Questions
The second target has 30,000 restores beside a million checks/s, on at least 2 billion records in hierarchies, with a zone down and two slow machines.
One machine holds neither that data nor the links that limit it.

1. Does a voter of 32 GiB hold and serve a twelfth of 2 billion records, and what does a check cost there? A quarter of the deployment answers that: three cells with 540 million records, six gateways and ten load machines.
2. What share of the rates do 60 voters and their gateways carry at a p99 of 500 ms, and where does the time go? That needs the 40 live voters. The lost zone's nodes only drop packets, so one small machine stands for them.
3. Before that costly load: does the fan-out of 30 gateways to 12 cells have a cliff that the quarter cannot show? That needs the same machines for a few minutes, with 100 million records.
