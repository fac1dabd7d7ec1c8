# Breaking points

## Questions
What breaks first in an instant herd, in a herd during healing, when the lost zone returns in a herd, and after a power loss of all nodes?
A power loss needs machines whose unsynchronized writes are dropped, and the others need separate links. Three cells with six spares are the smallest cluster that has all four.
