# Healing at full load

## Question
When a zone is lost in the headline, do all cells have five active voters within 30 s, and does any call fail? [The first run](gateways-and-healing-at-full-size.md) could not tell, because calls were already failing. One machine carries a fortieth of that load.
The smallest cluster has the 15 voters and the six spares of the surviving zones, of 8 cores each, and 24 load machines of 7.
