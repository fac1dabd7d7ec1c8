# Frames and wake-ups on many cells

## Problem

On the same machines and load, [16 cells collapsed](gateways-and-healing-at-full-size.md) where three did not. Appends and rounds were spaced by each node's own rate, so a cell with a fifth of the load sent nearly as many frames.

## Decision

A voter sends to all peers at most once in an interval, which follows the queueing delay of its pings or its threads. It starts rounds and appends only at those instants, and its core thread sleeps between two batches of inputs.
