//! The order between the two directions of a two-way stream.

use shadowtee_capture::{Exchange, Turn};
use shadowtee_codec::RpcProtocol;

use super::Call;
use super::frames::{get_end_flag, take_frame};

/// Returns the offset of the end of each complete message in `body`, which is one of a two-way stream on the wire.
pub fn list_message_ends(body: &[u8]) -> impl Iterator<Item = usize> {
    let mut rest = body;
    std::iter::from_fn(move || {
        let (flags, _) = take_frame(&mut rest)?;
        (flags & get_end_flag(RpcProtocol::ConnectStream) == 0).then(|| body.len() - rest.len())
    })
}

impl Call {
    /// Converts `turns` of `exchange` on the wire from bytes to messages. Only a two-way stream has any.
    pub fn convert_turns(&self, exchange: &Exchange, turns: &[Turn]) -> Vec<Turn> {
        let response = exchange.outcome.received_response();
        let Some(response) = response.filter(|_| self.is_bidirectional() && self.needs_http2())
        else {
            return Vec::new();
        };
        let [requests, responses] = [&exchange.request.body, &response.body]
            .map(|body| Vec::from_iter(list_message_ends(body)));
        let mut turns = Vec::from_iter(turns.iter().map(|turn| Turn {
            request_count: requests.partition_point(|&end| end <= turn.request_count),
            response_count: responses.partition_point(|&end| end <= turn.response_count),
        }));
        turns.retain(|turn| turn.response_count > 0);
        // Only the first part of a message shows what its sender had received.
        turns.dedup_by_key(|turn| turn.request_count);
        turns
    }
}
