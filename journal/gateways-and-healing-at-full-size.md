# Gateways and healing at the headline's rates

## Questions
One machine of 32 cores carries neither the headline's fleet nor its links. So these need separate machines:

1. Does the headline fail any call when the fleet goes through gateways, and what is its p99 beside the direct route?
2. Does it still finish on 16 cells with the same cores, where release 0.3.0 lost 61% and 78% of the restores?
3. How long does a cell take to regain five voters when a zone is lost under that load, and which calls fail meanwhile?

The smallest cluster for all three has 15 servers of 8 cores, the six spares that replace one zone, and 24 load machines of 4 cores, with 50 million records.
