//! The path parameters and the replies that several routes share, with their OpenAPI descriptions.

use std::collections::BTreeMap;

use quorumsync_client::api::ApiError;
use quorumsync_types::{CheckpointNumber, UpdateId};
use serde::Deserialize;
use utoipa::{
    IntoParams, IntoResponses, ToSchema,
    openapi::{Content, Ref, RefOr, Response, ResponseBuilder, ResponsesBuilder},
};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct CheckpointPath {
    #[param(value_type = u64, minimum = 1, maximum = 18_446_744_073_709_551_615_u64)]
    pub number: CheckpointNumber,
}

/// One chunk of a checkpoint, or one part of its state.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct PartPath {
    #[param(value_type = u64, minimum = 1, maximum = 18_446_744_073_709_551_615_u64)]
    pub number: CheckpointNumber,
    #[param(maximum = 4_294_967_295_u32)]
    pub index: u32,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct UpdatePath {
    /// `<expires_at_ms>-<payer>-<nonce>`
    #[param(value_type = String, pattern = "^[0-9]{1,19}-[0-9]{1,19}-[0-9]{1,20}$")]
    pub id: UpdateId,
}

/// Describes the replies of a route that returns bytes.
pub(super) struct BinaryReplies;

impl IntoResponses for BinaryReplies {
    fn responses() -> BTreeMap<String, RefOr<Response>> {
        let create_response = |content_type, schema: Option<Ref>| {
            ResponseBuilder::new().content(content_type, Content::new(schema))
        };
        let error = Ref::from_schema_name(ApiError::name());
        ResponsesBuilder::new()
            .response("200", create_response("application/octet-stream", None))
            .response("default", create_response("application/json", Some(error)))
            .build()
            .into()
    }
}
