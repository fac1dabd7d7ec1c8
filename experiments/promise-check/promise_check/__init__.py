"""Records clients' calls on a cluster under faults, and checks them against the promises."""
