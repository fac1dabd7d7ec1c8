# Where the time goes

## Questions

One machine cannot answer these, because it has no links, too little memory and a single set of CPUs:

1. How long does the main job take with a billion records, beside the floor of the same machines, and where does the rest go?
2. Why does a round take 35 to 62 ms in a herd, where an idle trip takes 3: threads, socket buffers, the link, or steal?
3. Does the new admission control finish the herds that release 0.3.0 does not, on the same data and machines?

The smallest cluster for them is the reference deployment with 32 load machines of 4 cores, because fewer [limit an instant herd](machine-limits.md#the-instant-herd-from-32-load-machines).
The five nodes of the zone that is down in every run have one core each, and are cut off before the load.
