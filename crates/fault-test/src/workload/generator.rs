//! Draws random calls on few hot and many cold objects.

use freshledger_protocol::{ObjectStatus, Role};
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::history::Call;
use crate::model::{
    ACCOUNT_COUNT, ANYONE_SLOT, Change, DOCUMENT_COUNT, GROUP_COUNT, Kind, MEMBER_ROLE, ObjectId,
    SLOT_COUNT, WriteCall,
};

/// Tenants from this one on get no random calls, so scenarios can predict their state.
pub(crate) const FIRST_RESERVED_TENANT: u32 = 100_000;
const HOT_TENANT_COUNT: u32 = 4;
/// Deletion is final, so the oldest hot tenant is replaced at this interval.
const ROTATION_INTERVAL_NS: u64 = 3_000_000_000;

pub(super) struct Generator {
    pub(super) rng: SmallRng,
    oldest_hot_tenant: u32,
}

impl Generator {
    pub(super) fn new(rng: SmallRng, time_ns: u64) -> Self {
        Self { rng, oldest_hot_tenant: (time_ns / ROTATION_INTERVAL_NS) as u32 }
    }

    fn draw_object(&mut self, kind: Kind) -> ObjectId {
        let tenant = match self.rng.random_range(0..10) {
            0..5 => self.oldest_hot_tenant + self.rng.random_range(0..HOT_TENANT_COUNT),
            5 => self.rng.random_range(0..=self.oldest_hot_tenant),
            6 | 7 => FIRST_RESERVED_TENANT - self.rng.random_range(1..=500),
            _ => self.rng.random_range(FIRST_RESERVED_TENANT / 2..FIRST_RESERVED_TENANT),
        };
        let object_count = match kind {
            Kind::Document => DOCUMENT_COUNT,
            Kind::Group => GROUP_COUNT,
            Kind::Account => ACCOUNT_COUNT,
        };
        let index = self.rng.random_range(0..object_count);
        ObjectId { tenant: tenant % FIRST_RESERVED_TENANT, kind, index }
    }

    fn draw_entry_change(&mut self, kind: Kind, slot: u8) -> Change {
        // A frequent grant to `anyone` would hide most revocations from checks.
        match self.rng.random_bool(if slot == ANYONE_SLOT { 0.1 } else { 0.5 }) {
            false => Change::Revoke(slot),
            true if kind == Kind::Group => Change::Grant(slot, MEMBER_ROLE),
            true => Change::Grant(slot, Role::ALL[self.rng.random_range(0..Role::ALL.len())]),
        }
    }

    pub(super) fn draw_write(&mut self) -> WriteCall {
        let kind = if self.rng.random_bool(0.25) { Kind::Group } else { Kind::Document };
        let object = self.draw_object(kind);
        let slot_count = if kind == Kind::Group { ACCOUNT_COUNT } else { SLOT_COUNT };
        let slot = self.rng.random_range(0..slot_count);
        let mut call = WriteCall::new(object, self.draw_entry_change(kind, slot));
        let hot_index = object.tenant.wrapping_sub(self.oldest_hot_tenant);
        let is_deletable = object.index < 2 && !(1..HOT_TENANT_COUNT).contains(&hot_index);
        let deletion = Change::SetStatus(ObjectStatus::Deleted);
        match (kind, self.rng.random_range(0..100)) {
            (Kind::Document, 0) if is_deletable => call.changes.0 = deletion,
            (Kind::Document, 1) if is_deletable => {
                call = WriteCall::new(object.to_sibling(Kind::Account, object.index), deletion);
            }
            (Kind::Document, 2..4) => call.changes.0 = Change::SetStatus(ObjectStatus::Trashed),
            (Kind::Document, 4..16) => call.changes.0 = Change::SetStatus(ObjectStatus::Active),
            (_, 16..36) => {
                call.changes.1 = Some(self.draw_entry_change(kind, (slot + 1) % slot_count));
            }
            _ => {}
        }
        call
    }

    pub(super) fn draw_check(&mut self) -> (ObjectId, u8) {
        let slots =
            if self.rng.random_bool(0.9) { 0..ACCOUNT_COUNT } else { ANYONE_SLOT..SLOT_COUNT };
        (self.draw_object(Kind::Document), self.rng.random_range(slots))
    }

    pub(super) fn draw_read(&mut self) -> Call {
        match self.rng.random_range(0..500) {
            0 => Call::FetchHeads,
            1..50 => Call::List(self.draw_object(Kind::Document)),
            50..75 => Call::List(self.draw_object(Kind::Group)),
            75..90 => Call::ReadHeader(self.draw_object(Kind::Account)),
            _ => {
                let (document, slot) = self.draw_check();
                Call::Check(document, slot)
            }
        }
    }
}

/// Returns a read that shows the effect of `write`.
pub(super) fn build_read_back(write: &WriteCall) -> Call {
    match (write.object.kind, write.changes.0) {
        (Kind::Document, Change::Revoke(slot)) if slot < ACCOUNT_COUNT => {
            Call::Check(write.object, slot)
        }
        (Kind::Account, _) => Call::ReadHeader(write.object),
        _ => Call::List(write.object),
    }
}
