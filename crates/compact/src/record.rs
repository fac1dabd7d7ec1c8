//! The short forms of headers and entries.

use freshledger_proof::Hash;
use uuid::Uuid;
use uuid::fmt::Hyphenated;

use super::primitives::{Reader, Writer};
use freshledger_protocol::EXTENSION_BIT;
use freshledger_protocol::{
    DecodeError, Entry, Header, HeaderExtension, Identifier, Parent, Principal, Role, UnixTime,
    decode,
};

/// The number of values of `Option<Role>`.
const ROLE_CODE_COUNT: usize = Role::ALL.len() + 1;
/// Set in a header's status if its `version` is its `last_leaf_index`.
const NEWEST_VERSION_BIT: u8 = 0x80;
/// Set in a header's status if it has a parent or flags, and if its parent is a lower-case hyphenated
/// UUID.
const TRAILER_BIT: u8 = 0x40;
const PARENT_UUID_BIT: u8 = 0x20;
// The tags of `Principal`, with the highest bit set for an id that is a lower-case hyphenated UUID.
const USER_UUID_TAG: u8 = 0x81;
const SERVICE_UUID_TAG: u8 = 0x82;
const GROUP_UUID_TAG: u8 = 0x84;
/// Precedes an entry's expiry, which precedes its principal.
const EXPIRY_TAG: u8 = 0x40;

pub(super) fn write_header(writer: &mut Writer, header: &Header) {
    let is_newest = header.version == Some(header.last_leaf_index);
    let parent = header.parent.as_ref().map(|parent| (parent, parse_uuid(&parent.document)));
    let flags = header.extension.map(|extension| extension.to_flags(parent.is_some()));
    let bits = [
        (is_newest, NEWEST_VERSION_BIT),
        (flags.map_or(parent.is_some(), |flags| flags != 0), TRAILER_BIT),
        (parent.is_some_and(|(_, uuid)| uuid.is_some()), PARENT_UUID_BIT),
        (flags.is_some(), EXTENSION_BIT),
    ];
    let bits = bits.into_iter().filter(|(is_set, _)| *is_set).map(|(_, bit)| bit);
    writer.0.push(header.status as u8 | bits.sum::<u8>());
    writer.write_varint(header.last_leaf_index);
    if !is_newest {
        writer.write_optional_varint(header.version);
    }
    writer.0.extend(flags.filter(|flags| *flags != 0));
    if let Some(link_index) = header.extension.and_then(|extension| extension.link_index) {
        writer.write_varint(link_index);
    }
    let Some((parent, uuid)) = parent else { return };
    match uuid {
        Some(bytes) => writer.write_value(&bytes),
        None => writer.write_value(&parent.document),
    }
    if flags.is_none() {
        writer.write_varint(parent.added_index);
    }
}

pub(super) fn read_header(reader: &mut Reader) -> Result<Header, DecodeError> {
    let (mut status, last_leaf_index): (u8, u64) = (reader.read_value()?, reader.read_varint()?);
    let mut take_bit = |bit: u8| {
        let is_set = status & bit != 0;
        status &= !bit;
        is_set
    };
    let is_newest = take_bit(NEWEST_VERSION_BIT);
    let version = if is_newest { Some(last_leaf_index) } else { reader.read_optional_varint()? };
    let has_trailer = take_bit(TRAILER_BIT);
    let is_uuid = has_trailer && take_bit(PARENT_UUID_BIT);
    let read_id =
        |reader: &mut Reader| if is_uuid { read_uuid(reader) } else { reader.read_value() };
    let (mut extension, mut parent) = (None, None);
    if take_bit(EXTENSION_BIT) {
        let flags = if has_trailer { reader.read_value()? } else { 0 };
        let fields = HeaderExtension::from_flags(flags, reader, Reader::read_varint, read_id)?;
        (extension, parent) = (Some(fields.0), fields.1);
    } else if has_trailer {
        let document = read_id(reader)?;
        parent = Some(Box::new(Parent { document, added_index: reader.read_varint()? }));
    }
    Ok(Header { status: decode(&[status])?, last_leaf_index, version, parent, extension })
}

/// Writes `entry`, and the number of trailing bytes of its principal's digest that precede it.
pub(super) fn write_entry(writer: &mut Writer, entry: &Entry, digest_bytes: usize) {
    let role_code = entry.role.map_or(0, |role| role as usize + 1);
    writer.0.push((digest_bytes * ROLE_CODE_COUNT + role_code) as u8);
    writer.write_optional_varint(entry.added_index);
    if let Some(time) = entry.expires_at {
        writer.0.push(EXPIRY_TAG);
        writer.write_varint(time.0);
    }
    match parse_tagged_uuid(&entry.principal) {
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
    let mut expires_at = None;
    if let Some(rest) = reader.0.strip_prefix(&[EXPIRY_TAG]) {
        reader.0 = rest;
        expires_at = Some(UnixTime(reader.read_varint()?));
    }
    Ok((Entry { principal: read_principal(reader)?, role, added_index, expires_at }, digest_bytes))
}

fn parse_tagged_uuid(principal: &Principal) -> Option<(u8, uuid::Bytes)> {
    match principal {
        Principal::User(id) => Some((USER_UUID_TAG, parse_uuid(id)?)),
        Principal::Service(id) => Some((SERVICE_UUID_TAG, parse_uuid(id)?)),
        Principal::Group(id) => Some((GROUP_UUID_TAG, parse_uuid(id)?)),
        Principal::Anyone | Principal::Link(_) => None,
    }
}

fn parse_uuid(id: &Identifier) -> Option<uuid::Bytes> {
    // Only the hyphenated form has this length. Without an early exit, the loop is vectorized.
    let text: &[u8; Hyphenated::LENGTH] = id.as_str().as_bytes().try_into().ok()?;
    let has_upper_case = text.iter().fold(false, |any, byte| any | byte.is_ascii_uppercase());
    Uuid::try_parse_ascii(text).ok().filter(|_| !has_upper_case).map(Uuid::into_bytes)
}

fn read_uuid(reader: &mut Reader) -> Result<Identifier, DecodeError> {
    let mut buffer = Uuid::encode_buffer();
    let text = Uuid::from_bytes(reader.read_value()?).hyphenated().encode_lower(&mut buffer);
    Identifier::parse("id", text).map_err(DecodeError::new)
}

fn read_principal(reader: &mut Reader) -> Result<Principal, DecodeError> {
    let build_principal = match reader.0.first() {
        Some(&USER_UUID_TAG) => Principal::User,
        Some(&SERVICE_UUID_TAG) => Principal::Service,
        Some(&GROUP_UUID_TAG) => Principal::Group,
        _ => return reader.read_value(),
    };
    reader.read_value::<u8>()?;
    read_uuid(reader).map(build_principal)
}
