# The load of four times the machines

## Question
Do 60 machines carry 2.5 times the load of 15 at the same p99, and should the further ones be voters or gateways? On one machine more nodes only divide the same cores, so this needs separate ones.
The smallest cluster has the 40 live servers, of 4 cores each, and 16 load machines of 7. The lost zone's nodes share three small machines.
