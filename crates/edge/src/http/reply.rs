//! The memory that replies hold until their sockets have taken them.

use axum::{
    body::{Body, to_bytes},
    response::Response,
};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use hyper::body::Body as _;

use super::{BUFFERS_BYTES, body::Charged};
use crate::{
    budget::{Budget, Share},
    failure::Failure,
    readers::SMALL_REPLY_BYTES,
};

/// Takes room for a reply. A large one leaves a quarter of the buffers free, so that clients who
/// read slowly cannot keep requests out.
pub(super) fn charge(buffers: &Budget, bytes: usize) -> Result<Share, Failure> {
    // Merged updates can grow a row past any limit. Such replies go one at a time.
    let bytes = bytes.min(BUFFERS_BYTES / 2);
    let leaves_room = bytes <= SMALL_REPLY_BYTES || buffers.left() >= bytes + BUFFERS_BYTES / 4;
    buffers.try_take(bytes).filter(|_| leaves_room).ok_or_else(Failure::overloaded)
}

/// Charges a `response` that is large and already built.
pub(super) async fn charged(buffers: &Budget, response: Response) -> Result<Response, Failure> {
    let length = response.body().size_hint().exact().map_or(0, |bytes| bytes as usize);
    if length <= SMALL_REPLY_BYTES {
        return Ok(response);
    }
    let (share, (head, body)) = (charge(buffers, length)?, response.into_parts());
    let bytes = to_bytes(body, length).await.or(Err(Failure::overloaded()))?;
    Ok(Response::from_parts(head, Bytes::from_owner(Charged(bytes, share)).into()))
}

/// Asks `body` for more only once the socket has taken all but a small reply's worth. So what the
/// body holds for a large frame, it holds until that is sent.
pub(super) fn paced(body: Body) -> Body {
    let unsent = Budget::new(SMALL_REPLY_BYTES);
    let frames = stream::unfold((body.into_data_stream(), unsent), async |(mut body, unsent)| {
        drop(unsent.take(1).await);
        let frame = body.next().await?.map(|bytes| {
            let share = unsent.try_take(bytes.len().min(unsent.left()));
            Bytes::from_owner(Charged(bytes, share.expect("only this stream takes any")))
        });
        Some((frame, (body, unsent)))
    });
    Body::from_stream(frames)
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn large_replies_leave_room_for_requests_and_small_replies() {
        let buffers = Budget::new(BUFFERS_BYTES);
        let _held = Vec::from_iter((0..1000).flat_map(|_| charge(&buffers, 1 << 20)));
        assert_eq!(buffers.left(), BUFFERS_BYTES / 4);
        assert!(charge(&buffers, SMALL_REPLY_BYTES).is_ok());
    }

    #[test]
    fn replies_beyond_the_buffers_go_one_at_a_time() {
        let buffers = Budget::new(BUFFERS_BYTES);
        let _first = charge(&buffers, 2 * BUFFERS_BYTES).unwrap();
        assert!(charge(&buffers, 2 * BUFFERS_BYTES).is_err());
    }

    #[test]
    fn a_paced_body_gives_nothing_more_while_a_large_frame_is_unsent() {
        let frames = [1, SMALL_REPLY_BYTES, 1].map(|it| Ok::<_, axum::Error>(vec![0; it]));
        let mut body = paced(Body::from_stream(stream::iter(frames))).into_data_stream();
        let unsent = [(); 2].map(|()| body.next().now_or_never().unwrap());
        assert!(body.next().now_or_never().is_none());
        drop(unsent);
        assert!(body.next().now_or_never().is_some());
    }
}
