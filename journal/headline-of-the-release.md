# The headline of release 0.4.0

## Questions
1. With a billion records, does the state with its listing index fit the reference machines, and does a herd finish just after a restart?
2. On the same machines, alternately, how does the headline compare with release 0.3.0 and with the baseline?

Both need the ten live servers of the reference deployment, and 24 load machines.
