//! What a lying coordinator sends to its clients in a restore: greetings, hints and follow-up proofs.

use freshledger_protocol::{SignedSizes, SizeStatement};
use freshledger_wire::{Greeting, Response};
use rand::RngExt;

use super::machine::Machine;
use crate::Counter;
use crate::environment::Environment;
use crate::workload::generate_membership_read;

/// The true messages that the coordinator has kept for a replay.
#[derive(Default)]
pub(super) struct Forger {
    first_statement: Option<SignedSizes>,
    last_proof: Vec<u8>,
}

impl Forger {
    /// Claims that all future leaves have taken effect, with an altered, own or old statement.
    pub(super) fn forge_greeting(
        &mut self,
        environment: &mut Environment,
        machine: &Machine,
        greeting: &mut Greeting,
    ) {
        greeting.sizes.fill(u64::MAX);
        let Some(statement) = &mut greeting.statement else { return };
        environment.increment_counter(Counter::ForgedGreeting);
        let first_statement = self.first_statement.get_or_insert_with(|| statement.clone());
        let sizes = greeting.sizes.clone();
        *statement = match environment.random.random_range(0..3) {
            0 => first_statement.clone(),
            1 => SignedSizes { sizes, ..*statement },
            _ => {
                let (manifest, cell) = (&environment.manifest, machine.get_cell(environment));
                let (cluster_id, epoch, shards) = (manifest.cluster_id, cell.epoch, cell.shards);
                let forged = SizeStatement { cluster_id, epoch, shards, sizes: &sizes };
                SignedSizes {
                    signer: machine.node,
                    signature: machine.signing_key.sign(&forged),
                    sizes,
                }
            }
        };
    }

    /// Replaces hints with wrong ones, and half of the follow-up proofs with the previous one.
    pub(super) fn forge_response(
        &mut self,
        environment: &mut Environment,
        response: &mut Response,
    ) {
        let random = &mut environment.random;
        match response {
            Response::GroupHints(reads) => {
                let read_count = random.random_range(0..3);
                *reads = (0..read_count).map(|_| generate_membership_read(random)).collect();
            }
            Response::AncestorHints(chains) => chains.iter_mut().for_each(|chain| chain.reverse()),
            Response::StateProofs(proofs, _) if random.random() => {
                std::mem::swap(&mut self.last_proof, &mut proofs[0].1);
            }
            Response::DependentProofs(proofs) if random.random() => {
                std::mem::swap(&mut self.last_proof, &mut proofs[0].state_proof);
                proofs[0].hints = Default::default();
            }
            _ => return,
        }
        environment.increment_counter(Counter::ForgedResponse);
    }
}
