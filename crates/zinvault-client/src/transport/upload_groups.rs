//! Merges the small uploads to a busy operator into groups, which share a request and a connection.
//!
//! An upload waits for others only if several usually follow within that time. See `journal/decisions/small-files.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use zinvault_ledger::deal::SignedDeal;
use zinvault_ledger::ids::VolumeId;

use super::{CallError, Node, SealingWait};
use crate::DecayedCount;
use crate::wire::{MAX_GROUPED_UPLOADS, UploadGroup};

/// The longest body of an upload in a group.
const MAX_MEMBER_LENGTH: u64 = 64 << 10;
/// A group leaves at this length. A longer one would need further round trips on a connection in slow start.
const FULL_GROUP_LENGTH: usize = 256 << 10;
/// How long a group is open. That is less than half of an entry holder's shortest batch interval.
const GROUP_DELAY: Duration = Duration::from_millis(20);
/// An operator is busy from this many uploads within about [`RATE_PERIOD`] on, which is two in a [`GROUP_DELAY`].
const MIN_RECENT_COUNT: f64 = 20.0;
const RATE_PERIOD: Duration = Duration::from_millis(200);

type UploadResult = Result<SealingWait, CallError>;

#[derive(Debug)]
struct Member {
    deal: SignedDeal,
    body: Vec<u8>,
    result_sender: oneshot::Sender<UploadResult>,
}

/// The open groups of one node.
#[derive(Debug, Default)]
pub(crate) struct UploadGroups {
    /// Whether the node's last answer to an upload showed that it has the route.
    pub(super) is_supported: AtomicBool,
    short_uploads: Mutex<DecayedCount>,
    members: Mutex<BTreeMap<Option<VolumeId>, Vec<Member>>>,
}

impl UploadGroups {
    /// Counts an upload with a body of `body_length` bytes, whether or not it joins a group.
    pub fn record_upload(&self, body_length: u64) {
        if body_length <= MAX_MEMBER_LENGTH {
            self.short_uploads.lock().add_event(RATE_PERIOD);
        }
    }

    /// Returns whether such an upload should use [`Node::send_in_group`].
    pub fn should_group(&self, body_length: u64) -> bool {
        body_length <= MAX_MEMBER_LENGTH
            && self.is_supported.load(Ordering::Relaxed)
            && self.short_uploads.lock().get_count(RATE_PERIOD) >= MIN_RECENT_COUNT
    }
}

impl Node {
    /// Like [`Node::send_upload`]. If the future is dropped, the upload is left out of a group that is still open.
    pub async fn send_in_group(
        self: &Arc<Self>,
        deal: SignedDeal,
        volume_id: Option<VolumeId>,
        body: Vec<u8>,
    ) -> UploadResult {
        let (result_sender, result_receiver) = oneshot::channel();
        {
            let mut groups = self.upload_groups.members.lock();
            let members = groups.entry(volume_id).or_default();
            members.push(Member { deal, body, result_sender });
            let length: usize = members.iter().map(|member| member.body.len()).sum();
            if length >= FULL_GROUP_LENGTH || members.len() == MAX_GROUPED_UPLOADS {
                tokio::spawn(self.clone().send_members(volume_id, std::mem::take(members)));
            } else if members.len() == 1 {
                tokio::spawn(self.clone().close_group_later(volume_id));
            }
        }
        result_receiver.await.unwrap_or_else(|_| Err(CallError::Interrupted("the client is shutting down".into())))
    }

    async fn close_group_later(self: Arc<Self>, volume_id: Option<VolumeId>) {
        tokio::time::sleep(GROUP_DELAY).await;
        let members = self.upload_groups.members.lock().remove(&volume_id).unwrap_or_default();
        self.send_members(volume_id, members).await;
    }

    /// The members apply their own timeouts, and the request ends when all of them have been dropped.
    async fn send_members(self: Arc<Self>, volume_id: Option<VolumeId>, mut members: Vec<Member>) {
        members.retain(|member| !member.result_sender.is_closed());
        let (uploads, mut senders): (Vec<_>, Vec<_>) =
            members.into_iter().map(|member| ((member.deal, member.body), member.result_sender)).unzip();
        let wait_for_cancellation = async {
            for sender in &mut senders {
                sender.closed().await;
            }
        };
        let result = tokio::select! {
            biased;
            () = wait_for_cancellation => return,
            result = self.send_upload_group(volume_id, UploadGroup(uploads)) => result,
        };
        match result {
            Ok((errors, wait)) => {
                for (sender, error) in senders.into_iter().zip(errors) {
                    let _ = sender.send(error.map_or(Ok(wait), |error| Err(CallError::from_refusal(error))));
                }
            }
            Err(error) => {
                // The operator may have returned to an earlier release.
                self.upload_groups.is_supported.store(false, Ordering::Relaxed);
                senders.into_iter().for_each(|sender| drop(sender.send(Err(error.clone()))));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::post;
    use zinvault_ledger::Hash;
    use zinvault_ledger::crypto::Signature;
    use zinvault_ledger::deal::Deal;

    use super::*;
    use crate::wire::{self, ErrorCode, WireError};

    #[tokio::test(start_paused = true)]
    async fn only_short_uploads_to_a_busy_operator_with_the_route_are_grouped() {
        let groups = UploadGroups::default();
        groups.is_supported.store(true, Ordering::Relaxed);
        for (interval_ms, is_grouped) in [(20, false), (5, true), (20, false)] {
            for _ in 0..200 {
                tokio::time::advance(Duration::from_millis(interval_ms)).await;
                groups.record_upload(1);
            }
            assert_eq!((groups.should_group(1), groups.should_group(MAX_MEMBER_LENGTH + 1)), (is_grouped, false));
        }
        (0..100).for_each(|_| groups.record_upload(1));
        groups.is_supported.store(false, Ordering::Relaxed);
        assert!(!groups.should_group(1));
    }

    /// The operator refuses the uploads of odd size, and omits all results if one is empty.
    async fn start_operator(group_sizes: Arc<Mutex<Vec<usize>>>) -> Arc<Node> {
        let answer_group = async move |body: bytes::Bytes| {
            let UploadGroup(uploads) = UploadGroup::decode(&body).unwrap();
            group_sizes.lock().push(uploads.len());
            let mut errors = Vec::from_iter(
                uploads.iter().map(|(_, body)| (body.len() % 2 == 1).then(|| WireError::new(ErrorCode::Busy, "odd"))),
            );
            errors.retain(|_| uploads.iter().all(|(_, body)| !body.is_empty()));
            ([(wire::SEALING_WAIT_HEADER, 7)], serde_json::to_vec(&errors).unwrap())
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router = axum::Router::new().route(wire::UPLOAD_GROUP_PATH, post(answer_group));
        tokio::spawn(axum::serve(listener, router).into_future());
        Node::new(None, &url, &super::super::ConnectionPools::new(Default::default(), Default::default()))
    }

    async fn send_file(node: &Arc<Node>, size: u64) -> UploadResult {
        let (account_id, file_id, sha256) = (Default::default(), Hash::ZERO, Hash::ZERO);
        let deal = Deal {
            account_id,
            file_id,
            sha256,
            size,
            sequence: 0,
            expiry_tick: 0,
            catalog_entry: None,
            reservation: None,
        };
        node.send_in_group(SignedDeal { deal, signature: Signature::ZERO }, Some(1), vec![0; size as usize]).await
    }

    #[tokio::test]
    async fn each_member_gets_its_own_result_and_a_cancelled_one_is_not_sent() {
        let group_sizes = Arc::<Mutex<Vec<usize>>>::default();
        let node = start_operator(group_sizes.clone()).await;
        assert!(futures::FutureExt::now_or_never(send_file(&node, 2)).is_none());
        let results = futures::future::join_all((1..=29).map(|size| send_file(&node, size))).await;
        for (size, result) in (1..).zip(results) {
            assert!(matches!((size % 2, &result), (0, Ok(Some(7))) | (1, Err(CallError::Refused(_)))), "{result:?}");
        }
        futures::future::join_all((0..5).map(|_| send_file(&node, MAX_MEMBER_LENGTH))).await;
        group_sizes.lock().sort_unstable();
        assert_eq!(*group_sizes.lock(), [1, 4, 29]);

        node.upload_groups.is_supported.store(true, Ordering::Relaxed);
        assert!(matches!(send_file(&node, 0).await, Err(CallError::Invalid(_))));
        assert!(!node.upload_groups.is_supported.load(Ordering::Relaxed));
    }
}
