//! The short forms of headers and entries.

use freshledger_proof::Hash;
use uuid::Uuid;

use super::primitives::{Reader, Writer};
use crate::{DecodeError, Entry, Header, Identifier, Principal, Role, decode};

/// The number of values of `Option<Role>`.
const ROLE_CODE_COUNT: usize = Role::ALL.len() + 1;
/// Set in a header's status if its `version` is its `last_leaf_index`.
const NEWEST_VERSION_BIT: u8 = 0x80;
// The tags of `Principal`, with the highest bit set for an id that is a lower-case hyphenated UUID.
const USER_UUID_TAG: u8 = 0x81;
const SERVICE_UUID_TAG: u8 = 0x82;
const GROUP_UUID_TAG: u8 = 0x84;

pub(super) fn write_header(writer: &mut Writer, header: &Header) {
    let is_newest = header.version == Some(header.last_leaf_index);
    writer.0.push(header.status as u8 | if is_newest { NEWEST_VERSION_BIT } else { 0 });
    writer.write_varint(header.last_leaf_index);
    if !is_newest {
        writer.write_optional_varint(header.version);
    }
}

pub(super) fn read_header(reader: &mut Reader) -> Result<Header, DecodeError> {
    let (status, last_leaf_index): (u8, u64) = (reader.read_value()?, reader.read_varint()?);
    let is_newest = status & NEWEST_VERSION_BIT != 0;
    let version = if is_newest { Some(last_leaf_index) } else { reader.read_optional_varint()? };
    Ok(Header {
        status: decode(&[status & !NEWEST_VERSION_BIT])?,
        last_leaf_index,
        version,
        parent: None,
    })
}

/// Writes `entry`, and the number of trailing bytes of its principal's digest that precede it.
pub(super) fn write_entry(writer: &mut Writer, entry: &Entry, digest_bytes: usize) {
    let role_code = entry.role.map_or(0, |role| role as usize + 1);
    writer.0.push((digest_bytes * ROLE_CODE_COUNT + role_code) as u8);
    writer.write_optional_varint(entry.added_index);
    match parse_uuid(&entry.principal) {
        Some(tagged_uuid) => writer.write_value(&tagged_uuid),
        None => writer.write_value(&entry.principal),
    }
}

pub(super) fn read_entry(reader: &mut Reader) -> Result<(Entry, usize), DecodeError> {
    let descriptor = usize::from(reader.read_value::<u8>()?);
    let role = (descriptor % ROLE_CODE_COUNT).checked_sub(1).map(|index| Role::ALL[index]);
    let digest_bytes = descriptor / ROLE_CODE_COUNT;
    if digest_bytes > size_of::<Hash>() {
        return Err(DecodeError::new(format!("digest_bytes {digest_bytes} exceeds a digest")));
    }
    let added_index = reader.read_optional_varint()?;
    Ok((
        Entry { principal: read_principal(reader)?, role, added_index, expires_at: None },
        digest_bytes,
    ))
}

fn parse_uuid(principal: &Principal) -> Option<(u8, uuid::Bytes)> {
    let (tag, id) = match principal {
        Principal::User(id) => (USER_UUID_TAG, id.as_str()),
        Principal::Service(id) => (SERVICE_UUID_TAG, id.as_str()),
        Principal::Group(id) => (GROUP_UUID_TAG, id.as_str()),
        Principal::Anyone | Principal::Link(_) => return None,
    };
    let uuid = Uuid::try_parse(id).ok()?;
    (uuid.hyphenated().encode_lower(&mut Uuid::encode_buffer()) == id)
        .then(|| (tag, uuid.into_bytes()))
}

fn read_principal(reader: &mut Reader) -> Result<Principal, DecodeError> {
    let build_principal = match reader.0.first() {
        Some(&USER_UUID_TAG) => Principal::User,
        Some(&SERVICE_UUID_TAG) => Principal::Service,
        Some(&GROUP_UUID_TAG) => Principal::Group,
        _ => return reader.read_value(),
    };
    let (_, bytes): (u8, _) = reader.read_value()?;
    let mut buffer = Uuid::encode_buffer();
    let text = Uuid::from_bytes(bytes).hyphenated().encode_lower(&mut buffer);
    Identifier::parse("principal", text).map(build_principal).map_err(DecodeError::new)
}
