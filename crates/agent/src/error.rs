//! Why a request has no answer, and the HTTP status of each cause.

use std::fmt;
use std::sync::Arc;

use freshledger_client::{Error, ForkEvidence};
use freshledger_protocol::{InputError, Rejection};
use hyper::StatusCode;
use serde::Serialize;

/// The `error` field of a failure.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ErrorKind {
    BadInput,
    Unauthenticated,
    Unauthorized,
    NotFound,
    MethodNotAllowed,
    RequestTimeout,
    Rejected,
    InheritedAccess,
    TooLarge,
    UnsupportedMediaType,
    Internal,
    VerificationFailed,
    Unavailable,
    Overloaded,
    OutcomeUnknown,
}

impl fmt::Display for ErrorKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl ErrorKind {
    pub(crate) fn to_status(self) -> StatusCode {
        match self {
            Self::BadInput => StatusCode::BAD_REQUEST,
            Self::Unauthenticated => StatusCode::UNAUTHORIZED,
            Self::Unauthorized => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::Rejected | Self::InheritedAccess => StatusCode::CONFLICT,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::UnsupportedMediaType => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Self::VerificationFailed => StatusCode::BAD_GATEWAY,
            Self::Unavailable | Self::Overloaded | Self::OutcomeUnknown => {
                StatusCode::SERVICE_UNAVAILABLE
            }
        }
    }
}

#[derive(Debug, Serialize, thiserror::Error)]
#[error("{message}")]
pub(crate) struct ApiError {
    #[serde(rename = "error")]
    pub(crate) kind: ErrorKind,
    pub(crate) message: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    rejection: Option<Rejection>,
    #[serde(skip)]
    pub(crate) fork: Option<Arc<ForkEvidence>>,
}

impl ApiError {
    pub(crate) fn new(kind: ErrorKind, message: impl ToString) -> Self {
        Self { kind, message: message.to_string(), rejection: None, fork: None }
    }
}

impl From<InputError> for ApiError {
    fn from(error: InputError) -> Self {
        Self::new(ErrorKind::BadInput, error)
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        let message = error.to_string();
        let build_error = |kind| Self::new(kind, message);
        match error {
            Error::InvalidInput(_) => build_error(ErrorKind::BadInput),
            Error::File(_) => build_error(ErrorKind::Internal),
            Error::Unauthorized(_) | Error::Rejected(Rejection::CredentialRevoked) => {
                build_error(ErrorKind::Unauthorized)
            }
            Error::Rejected(rejection) => {
                Self { rejection: Some(rejection), ..build_error(ErrorKind::Rejected) }
            }
            Error::InheritedAccess(_) => build_error(ErrorKind::InheritedAccess),
            Error::Unavailable(_) => build_error(ErrorKind::Unavailable),
            Error::InvalidProof(_) => build_error(ErrorKind::VerificationFailed),
            Error::Fork(evidence) => {
                Self { fork: Some(evidence), ..build_error(ErrorKind::VerificationFailed) }
            }
            // Whatever the cause, any other kind would promise that the write had no effect.
            Error::OutcomeUnknown(cause) => {
                Self { fork: Self::from(*cause).fork, ..build_error(ErrorKind::OutcomeUnknown) }
            }
        }
    }
}
