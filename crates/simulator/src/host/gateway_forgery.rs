//! What a lying gateway does to the calls that it takes, and to the parts that it sends.

use freshledger_protocol::call::{Anchor, Call, CallPart};
use rand::RngExt;

use crate::environment::Environment;
use crate::{Counter, GatewayForgery};

impl GatewayForgery {
    const ALL: [Self; 6] = [
        Self::ReplayedPart,
        Self::CachedHeads,
        Self::MixedRounds,
        Self::OmittedReads,
        Self::HiddenRace,
        Self::LateAnchors,
    ];

    fn choose(environment: &mut Environment) -> Option<Self> {
        let (random, config) = (&mut environment.random, &environment.config);
        config.gateway_forgery.or_else(|| {
            random
                .random_bool(config.gateway_forgery_probability)
                .then(|| random.choose_from(&Self::ALL))
        })
    }
}

/// The last true part that decided an item, of any connection.
#[derive(Default)]
pub(super) struct GatewayForger {
    previous: Option<CallPart>,
}

impl GatewayForger {
    /// Tells the gateway's rounds that the client knows every leaf. Returns whether it did.
    pub(super) fn forge_call(environment: &mut Environment, call: &mut Call) -> bool {
        let forgery = GatewayForgery::choose(environment);
        let is_forged =
            matches!(forgery, Some(GatewayForgery::HiddenRace | GatewayForgery::LateAnchors));
        if is_forged {
            call.known_sizes.iter_mut().for_each(|(_, size)| *size = u64::MAX);
        }
        is_forged
    }

    /// Returns whether it has changed `part`.
    pub(super) fn forge_part(
        &mut self,
        environment: &mut Environment,
        part: &mut CallPart,
    ) -> bool {
        if part.decided.is_empty() {
            return false;
        }
        let original = part.clone();
        let previous = self.previous.replace(original.clone());
        match (GatewayForgery::choose(environment), previous) {
            (Some(GatewayForgery::ReplayedPart), Some(CallPart { round, heads, proofs, .. })) => {
                (part.round, part.heads, part.proofs) = (round, heads, proofs)
            }
            (Some(GatewayForgery::CachedHeads), Some(CallPart { heads, proofs, .. })) => {
                (part.heads, part.proofs) = (heads, proofs)
            }
            (Some(GatewayForgery::MixedRounds), Some(previous)) => part.proofs = previous.proofs,
            (Some(GatewayForgery::OmittedReads), _) if !part.proofs.is_empty() => {
                part.proofs.remove(environment.random.random_range(0..part.proofs.len()));
            }
            (Some(GatewayForgery::LateAnchors), _) => add_late_anchors(part),
            _ => {}
        }
        let is_forged = *part != original;
        environment.observer.statistics.add_count(Counter::ForgedPart, is_forged.into());
        is_forged
    }
}

fn add_late_anchors(CallPart { round, heads, .. }: &mut CallPart) {
    let Some(round) = round else { return };
    round.anchors.extend((round.leaf_count..).zip(heads).map(|(leaf_index, response)| Anchor {
        leaf_index,
        certificate: response.certificate.clone(),
        heads: response.answers.iter().map(|answer| answer.head).collect(),
        heads_proof: response.heads_proof.clone(),
    }));
}
