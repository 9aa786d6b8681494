//! Signs the HTTP replies from which commands decide, so that nobody on the path can forge them.

use crate::Replica;
use axum::{
    body::to_bytes,
    extract::{Request, State},
    http::{HeaderValue, StatusCode},
    middleware::Next,
    response::Response,
};
use septet_ledger::{operators::Mandate, update::acknowledgment::Exchange};
use std::sync::Arc;

/// A replica whose key is not in force replies without a signature.
pub async fn sign(
    State(replica): State<Arc<Replica>>,
    request: Request,
    next: Next,
) -> Result<Response, StatusCode> {
    let nonce =
        request.headers().get(Exchange::NONCE).and_then(|it| it.to_str().ok()?.parse().ok());
    let Some(nonce) = nonce else { return Ok(next.run(request).await) };
    let (head, body) = request.into_parts();
    let path = &head.uri.path().to_owned();
    let request =
        to_bytes(body, Mandate::MAX_BYTES).await.or(Err(StatusCode::PAYLOAD_TOO_LARGE))?;
    let response = next.run(Request::from_parts(head, request.clone().into())).await;
    let (mut head, body) = response.into_parts();
    let reply = to_bytes(body, usize::MAX).await.or(Err(StatusCode::INTERNAL_SERVER_ERROR))?;
    let status = head.status.as_u16();
    let digest = Exchange { nonce, path, request: &request, status, reply: &reply }.digest();
    let signature = replica.ack_signer.sign_statement(digest).map(hex::encode);
    if let Some(Ok(signature)) = signature.map(HeaderValue::try_from) {
        head.headers.insert(Exchange::SIGNATURE, signature);
    }
    Ok(Response::from_parts(head, reply.into()))
}
