//! Sessions and their service in virtual time. Each test plays the clients, the core and the disk.

mod admission;
mod answers;
mod batches;
mod bulk;
mod calls;
mod cold_pages;
mod fairness;
mod follow_ups;
mod forwarded;
mod harness;
mod large_answers;
mod random;
mod timed_rounds;
mod watch;
