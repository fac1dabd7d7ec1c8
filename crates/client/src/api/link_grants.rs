//! Refuses a new grant to a link whose token may be short.

use std::collections::BTreeMap;

use freshledger_protocol::{DocumentChange, EntryPosition, ObjectKey, Principal, Read, WriteBody};
use freshledger_verifier::WriteRequest;

use crate::Error;
use crate::call::CallContext;

impl CallContext<'_> {
    /// Returns the error of each refused write by its index in `requests`.
    ///
    /// A listed hash hides its token's length, so it may only set the role of a grant that a proven
    /// read finds. No other write needs a read.
    pub(super) async fn find_link_errors(
        self,
        requests: &[WriteRequest],
    ) -> BTreeMap<usize, Error> {
        let (mut errors, mut reads, mut errors_if_absent) =
            (BTreeMap::new(), Vec::new(), Vec::new());
        for (index, request) in requests.iter().enumerate() {
            let WriteBody::Document { document, changes } = request.body() else { continue };
            for change in changes {
                let DocumentChange::Grant(grantee @ Principal::Link(link), _) = change else {
                    continue;
                };
                if let Err(error) = grantee.validate_grantee() {
                    errors.insert(index, error.into());
                } else if let Err(error) = link.validate_new_grant() {
                    let position = EntryPosition::for_principal(grantee);
                    reads.push(Read::Entry { object: ObjectKey::for_document(document), position });
                    errors_if_absent.push((index, error));
                }
            }
        }
        if reads.is_empty() {
            return errors;
        }
        // Boxed, so that this rare path does not enlarge the future of every write.
        let results = Box::pin(self.read_many(&reads)).await;
        for ((index, error_if_absent), result) in errors_if_absent.into_iter().zip(results) {
            let error = match result {
                Ok(read) if !read.entries().is_empty() => continue,
                Ok(_) => error_if_absent.into(),
                Err(error) => error,
            };
            let error = error.keep_more_severe(errors.remove(&index));
            errors.insert(index, error);
        }
        errors
    }
}
