# The machines for 10 and 100 billion records

The unit costs come from [the second target](second-target.md).
