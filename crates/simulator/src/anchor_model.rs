//! An exhaustive model of a check through a gateway that builds any round from any certificates.
//!
//! The document's shard takes a grant and then its revocation. The account's shard takes a deletion.
//! Each shard is linearizable, which [`crate::model`] checks: a head that is certified for a nonce was
//! current at some instant after that nonce existed. The model follows one call, and two rounds that may
//! begin before it.
//!
//! It permits more than the implementation does:
//!
//! - Every size that a shard has had has a certificate, which the gateway holds.
//! - The members of an old epoch sign any size.
//! - The gateway combines the reads of any rounds with any anchor that it holds, in one answer.

use stateright::{Model, Property};

use crate::model::{ModelReport, REACHABILITY, search_model};

/// The name of the property R4, which includes P2 and P4.
pub const ONE_INSTANT: &str = "an allow's grant and account held at one instant within the call";

const DOCUMENT: usize = 0;
const ACCOUNT: usize = 1;
/// The document's size while the grant, which is leaf 0, holds.
const GRANTED_SIZE: u8 = 1;
const SIZES_MAX: Sizes = [2, 1];
const ROUND_COUNT: usize = 2;

type Sizes = [u8; 2];

/// A client that lacks one rule.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum AnchorVariant {
    /// A round need not include the call's nonce.
    UnboundRoundNonce,
    /// Any certificate counts as an anchor.
    UncommittedAnchor,
    /// An anchor's leaf holds its heads, but not their signatures.
    AnchorWithoutSignatures,
    /// An anchor counts for the reads of every round of the call.
    AnchorOfOtherRound,
    /// An anchor counts in any epoch.
    AnchorOfOldEpoch,
    /// A read may be proven at an anchor's head.
    AnchorAsAnswer,
    /// A check that the gateway lists as decided needs no interval rule.
    TrustedDecidedList,
}

/// The parameters of the model.
#[derive(Debug, Clone, Copy)]
pub struct AnchorModel {
    /// The rule to break, if any.
    pub variant: Option<AnchorVariant>,
}

/// The state of the shards, the gateway and the client.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    sizes: Sizes,
    /// The size of the client's head of the document's shard when it created its nonce, once it has.
    known_size: Option<u8>,
    /// The true history: whether the access has held at any instant since then.
    has_access_held: bool,
    rounds: [Option<Round>; ROUND_COUNT],
    is_allowed: bool,
    /// Whether an anchor, and not the client's own head, has ended the check.
    is_anchor_used: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Round {
    has_call_nonce: bool,
    anchor: Anchor,
    /// The size that each shard has certified for the round nonce.
    heads: [Option<u8>; 2],
}

/// The heads to which a round's tree commits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Anchor {
    sizes: Sizes,
    is_old_epoch: bool,
}

/// One transition.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// The next leaf of this shard takes effect.
    Write(usize),
    /// The client, which holds a head of the document's shard with this size, creates its nonce.
    BeginCall(u8),
    /// The gateway fixes the next round's tree, with the call's nonce if that exists.
    CloseRound(Anchor),
    /// The round with the first index gets a head of the shard with the second.
    Certify(usize, usize),
    /// The client allows, by the document's read in the first round and the account's in the second.
    Allow(usize, usize),
}

impl AnchorModel {
    /// Visits every reachable state, or stops at a counterexample.
    pub fn check_exhaustively(self, thread_count: usize) -> ModelReport {
        search_model(self, thread_count)
    }

    fn is_broken(&self, variant: AnchorVariant) -> bool {
        self.variant == Some(variant)
    }

    /// Returns whether the signatures of `anchor` exist, in whichever epoch.
    fn is_signed(state: &State, anchor: Anchor) -> bool {
        anchor.is_old_epoch
            || [DOCUMENT, ACCOUNT].iter().all(|&it| anchor.sizes[it] <= state.sizes[it])
    }

    fn find_accepted_anchor(&self, state: &State, round: Round) -> Option<Sizes> {
        let is_current =
            !round.anchor.is_old_epoch || self.is_broken(AnchorVariant::AnchorOfOldEpoch);
        (is_current && Self::is_signed(state, round.anchor)).then_some(round.anchor.sizes)
    }

    fn find_accepted_round(&self, state: &State, index: usize) -> Option<Round> {
        state.rounds[index]
            .filter(|it| it.has_call_nonce || self.is_broken(AnchorVariant::UnboundRoundNonce))
    }

    /// Returns whether the client accepts a read of `shard` at `size` in the round with `index`.
    fn accepts_read(&self, state: &State, index: usize, shard: usize, size: u8) -> bool {
        self.find_accepted_round(state, index).is_some_and(|round| {
            let anchor = self.find_accepted_anchor(state, round);
            round.heads[shard] == Some(size)
                || self.is_broken(AnchorVariant::AnchorAsAnswer)
                    && anchor.is_some_and(|it| it[shard] == size)
        })
    }

    /// Returns whether the client finds that the grant precedes the round with `index`. The account
    /// has never changed, so the document's read cannot be early.
    fn follows_grant(&self, state: &State, index: usize) -> bool {
        let indexes = (0..ROUND_COUNT)
            .filter(|other| *other == index || self.is_broken(AnchorVariant::AnchorOfOtherRound));
        let rounds = indexes.filter_map(|index| self.find_accepted_round(state, index));
        let mut anchors = rounds.filter_map(|round| self.find_accepted_anchor(state, round));
        state.known_size >= Some(GRANTED_SIZE)
            || anchors.any(|sizes| sizes[DOCUMENT] >= GRANTED_SIZE)
            || self.is_broken(AnchorVariant::UncommittedAnchor)
                && state.sizes[DOCUMENT] >= GRANTED_SIZE
            || self.is_broken(AnchorVariant::TrustedDecidedList)
    }

    fn is_enabled(&self, state: &State, action: Action) -> bool {
        match action {
            Action::Write(shard) => state.sizes[shard] < SIZES_MAX[shard],
            Action::BeginCall(size) => state.known_size.is_none() && size <= state.sizes[DOCUMENT],
            // A hash of signatures cannot precede them, but the heads themselves are predictable.
            Action::CloseRound(anchor) => {
                state.rounds.contains(&None)
                    && (Self::is_signed(state, anchor)
                        || self.is_broken(AnchorVariant::AnchorWithoutSignatures))
            }
            Action::Certify(index, shard) => {
                state.rounds[index].is_some_and(|it| it.heads[shard].is_none())
            }
            Action::Allow(document_index, account_index) => {
                state.known_size.is_some()
                    && self.accepts_read(state, document_index, DOCUMENT, GRANTED_SIZE)
                    && self.accepts_read(state, account_index, ACCOUNT, 0)
                    && self.follows_grant(state, account_index)
            }
        }
    }
}

impl Model for AnchorModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([DOCUMENT, ACCOUNT].map(Action::Write));
        for document_size in 0..=SIZES_MAX[DOCUMENT] {
            actions.push(Action::BeginCall(document_size));
            for sizes in (0..=SIZES_MAX[ACCOUNT]).map(|account_size| [document_size, account_size])
            {
                actions.extend(
                    [false, true]
                        .map(|is_old_epoch| Action::CloseRound(Anchor { sizes, is_old_epoch })),
                );
            }
        }
        for index in 0..ROUND_COUNT {
            actions.extend([DOCUMENT, ACCOUNT].map(|shard| Action::Certify(index, shard)));
            actions.extend((0..ROUND_COUNT).map(|other| Action::Allow(index, other)));
        }
        actions.retain(|action| !state.is_allowed && self.is_enabled(state, *action));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Write(shard) => next.sizes[shard] += 1,
            Action::BeginCall(size) => next.known_size = Some(size),
            Action::CloseRound(anchor) => {
                let round =
                    Round { has_call_nonce: state.known_size.is_some(), anchor, heads: [None; 2] };
                *next.rounds.iter_mut().find(|it| it.is_none())? = Some(round);
            }
            Action::Certify(index, shard) => {
                next.rounds[index].as_mut()?.heads[shard] = Some(state.sizes[shard])
            }
            Action::Allow(..) => {
                (next.is_allowed, next.is_anchor_used) = (true, state.known_size == Some(0))
            }
        }
        next.has_access_held |= next.known_size.is_some() && next.sizes == [GRANTED_SIZE, 0];
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_INSTANT, |_, state: &State| {
                !state.is_allowed || state.has_access_held
            }),
            Property::sometimes(REACHABILITY, |_, state: &State| state.is_anchor_used),
        ]
    }
}
