# The headline after gateways, spares and hierarchies

## Questions
The [first runs](gateways-and-healing-at-full-size.md) of these mechanisms failed calls even on three cells, where release 0.3.0 mostly does not. They had no control, and their hosts were busy.
Links and their packets set the limit, so one machine cannot answer these:

1. On the same machines, alternately, is the headline worse than with 0.3.0, on either route? If so, what takes the time?
2. Which change removes that, and what does it gain by itself?
3. Do 16 and 64 cells finish on the same cores, once replication sends fewer packets?

The smallest cluster has the ten live servers of 8 cores, five lost ones of one core, and 24 load machines of 4 cores, with 50 million records.
