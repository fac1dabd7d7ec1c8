//! The workload of listings, and of changes between their pages.

use freshledger_client::{DocumentQuery, PrincipalQuery};
use freshledger_protocol::{DocumentChange, GroupChange, Principal, Role, WriteBody};
use rand::RngExt;

use super::objects::DELAYED_CLIENT;
use crate::random::Random;
use crate::random_call::start_on_random_client;
use crate::scenarios::{STEP_TIMEOUT, run_write};
use crate::workload::{
    DOCUMENT_COUNT, USER_COUNT, build_document_write, build_group, build_group_write,
    build_identifier, build_move, build_restricted_move, build_user,
};
use crate::write_races::{hold_requests, release_pending_requests, release_requests};
use crate::{Call, CallResult, ListingQuery, Violation, World};

/// Beside the bit of hierarchies, this one adds listings.
pub const LISTING_SEED_BIT: u64 = 1 << 27;
/// The rounds of requests of one listing after which a race may write.
const RACED_ROUND_COUNT_MAX: usize = 60;

/// Has its own random numbers, so that it only adds to the steps of a seed.
pub(crate) struct ListingGenerator {
    random: Random,
    /// All races of a run change one tree.
    tree: Option<Tree>,
}

impl ListingGenerator {
    pub(crate) fn new(seed: u64) -> Option<Self> {
        let random = (seed & LISTING_SEED_BIT != 0).then(|| Random::new(seed.rotate_left(8)))?;
        Some(Self { random, tree: None })
    }

    /// Runs a race, or starts a listing of the objects of the main workload.
    pub(crate) fn run_step(&mut self, world: &mut World) -> Result<(), Violation> {
        let random = &mut self.random;
        if world.environment.observer.has_index() && random.random_ratio(1, 12) {
            let tree = match self.tree {
                Some(tree) => tree,
                None => *self.tree.insert(Tree::create(world, random)?),
            };
            return tree.race_listing(world, random).map(drop);
        }
        if random.random_ratio(1, 3) {
            let [document, user] =
                [DOCUMENT_COUNT, USER_COUNT].map(|it| random.random_range(0..it));
            let call = generate_listing(random, document, user);
            start_on_random_client(world, call, random);
        }
        Ok(())
    }
}

/// Creates the tree that `seed` determines, and changes it during each of `listing_count` listings.
/// Returns their results.
pub fn run_listing_races(
    world: &mut World,
    seed: u64,
    listing_count: usize,
) -> Result<Vec<CallResult>, Violation> {
    let mut random = Random::new(seed);
    let tree = Tree::create(world, &mut random)?;
    (0..listing_count).map(|_| tree.race_listing(world, &mut random)).collect()
}

fn generate_listing(random: &mut Random, document: u32, user: u32) -> Call {
    let (document, principal) = (build_identifier(document), build_user(user));
    let role = if random.random_ratio(1, 4) { Role::Editor } else { Role::Viewer };
    let query = DocumentQuery { role, ..DocumentQuery::new(principal.clone()) };
    let query = match random.random_range(0..10) {
        0..=4 => ListingQuery::Documents(query),
        5 => ListingQuery::Documents(DocumentQuery { under: Some(document), ..query }),
        6 => ListingQuery::Documents(DocumentQuery { is_shared: true, ..query }),
        7 => ListingQuery::Principals(PrincipalQuery { role, ..PrincipalQuery::new(document) }),
        8 => ListingQuery::Children(document),
        _ => ListingQuery::Groups(principal),
    };
    Call::List(query, random.choose_from(&[1, 1, 2, 100]))
}

/// The numbers of documents, groups and users that no other workload writes.
#[derive(Clone, Copy)]
struct Tree {
    documents: [u32; 8],
    groups: [u32; 3],
    users: [u32; 2],
}

impl Tree {
    fn create(world: &mut World, random: &mut Random) -> Result<Self, Violation> {
        let mut allocate_number = |_| world.environment.allocate_id() as u32;
        let tree = Self {
            documents: std::array::from_fn(&mut allocate_number),
            groups: std::array::from_fn(&mut allocate_number),
            users: std::array::from_fn(&mut allocate_number),
        };
        for index in 1..tree.documents.len() {
            let parent = tree.documents[random.random_range(0..=index / 2)];
            run_write(world, &build_move(tree.documents[index], Some(parent)))?;
        }
        for _ in 0..8 {
            run_write(world, &tree.generate_addition(random))?;
        }
        Ok(tree)
    }

    fn generate_grantee(self, random: &mut Random) -> Principal {
        match random.random_range(0..12) {
            0..=7 => build_user(random.choose_from(&self.users)),
            _ => build_group(random.choose_from(&self.groups)),
        }
    }

    fn generate_addition(self, random: &mut Random) -> WriteBody {
        let principal = self.generate_grantee(random);
        if random.random_ratio(1, 3) {
            return build_group_write(
                random.choose_from(&self.groups),
                GroupChange::Add(principal),
            );
        }
        let grant = DocumentChange::Grant(principal, random.choose_from(&Role::ALL));
        build_document_write(random.choose_from(&self.documents), grant)
    }

    fn generate_change(self, random: &mut Random) -> WriteBody {
        let [document, parent] = [(); 2].map(|()| random.choose_from(&self.documents));
        let (group, user) = (random.choose_from(&self.groups), random.choose_from(&self.users));
        let change = match random.random_range(0..40) {
            0..=8 => return self.generate_addition(random),
            9..=17 => return build_move(document, Some(parent)),
            18..=21 => return build_move(document, None),
            22 => return build_restricted_move(document, parent),
            23..=25 => {
                return build_group_write(
                    group,
                    GroupChange::Remove(self.generate_grantee(random)),
                );
            }
            26 => DocumentChange::Block(build_user(user)),
            27 | 28 => DocumentChange::Unblock(build_user(user)),
            29 => DocumentChange::Trash,
            30..=32 => DocumentChange::Untrash,
            _ => DocumentChange::Revoke(self.generate_grantee(random)),
        };
        build_document_write(document, change)
    }

    /// Lets a listing proceed one round of requests at a time, and writes between some rounds.
    fn race_listing(self, world: &mut World, random: &mut Random) -> Result<CallResult, Violation> {
        let (document, user) =
            (random.choose_from(&self.documents), random.choose_from(&self.users));
        let call = generate_listing(random, document, user);
        hold_requests(world)?;
        let call = world.start_call(DELAYED_CLIENT, &world.list_nodes(), call, 20 * STEP_TIMEOUT);
        let round_duration = world.environment.config.network_delay * 10;
        for _ in 0..RACED_ROUND_COUNT_MAX {
            release_pending_requests(world)?;
            if world.run_until(round_duration, |world| world.get_result(call).is_some())? {
                break;
            }
            if random.random_ratio(1, 4) {
                run_write(world, &self.generate_change(random))?;
            }
        }
        release_requests(world)?;
        world.wait_for_result(call)
    }
}
