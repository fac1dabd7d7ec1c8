//! Fixed seeds, scripted traces and the model. The observer checks P1 to P5 at every step of every
//! script, in addition to the script's own assertions.

mod availability;
#[cfg(feature = "broken-variants")]
mod broken_variants;
mod failure_cases;
mod freshness_races;
mod late_writes;
mod membership;
mod model;
mod recovery_model;
mod recovery_traces;
mod script;
mod seeds;
