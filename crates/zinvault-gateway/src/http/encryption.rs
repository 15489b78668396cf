//! Encrypts the body of a private upload. The spool, the read cache and the network get only the result.

use std::io::{self, Seek};
use std::sync::mpsc::sync_channel;

use rustix::fs::{FallocateFlags, fallocate};
use zinvault_catalog::Catalog;
use zinvault_client::encryption::{FileKey, Plaintext};
use zinvault_client::wire::WireError;
use zinvault_client::{Content, FileDigest};
use zinvault_ledger::ids::AccountId;

use super::Services;
use crate::spool::SpoolWriter;
use crate::uploads::{ReceivedBody, run_blocking, to_disk_error};

/// The plaintext's disk space is freed in steps of this length, so that the upload stays within its reservation.
const RELEASE_LENGTH: u64 = 4 << 20;
/// The pieces that wait between the thread that encrypts and the one that hashes and writes.
const QUEUE_LENGTH: usize = 2;

/// Replaces `body`, which has `digest`, by its ciphertext.
pub(super) async fn encrypt_body(
    services: &Services,
    account_id: AccountId,
    digest: FileDigest,
    body: ReceivedBody,
) -> Result<(FileDigest, ReceivedBody), WireError> {
    let catalog = services.uploads.get_catalog(&account_id);
    match body {
        ReceivedBody::Memory(bytes) => {
            let (plaintext, mut ciphertext) =
                (Plaintext { digest, content: Content::Memory(bytes.into()) }, Vec::new());
            let key = catalog.select_file_key(&plaintext).await?;
            ciphertext.reserve_exact(zinvault_client::encryption::compute_stored_size(digest.size) as usize);
            let append_piece = |piece: Vec<u8>, _| io::Write::write_all(&mut ciphertext, &piece);
            plaintext.encrypt_pieces(&key, append_piece).map_err(to_disk_error)?;
            Ok((FileDigest::from_bytes(&ciphertext), ReceivedBody::Memory(ciphertext)))
        }
        ReceivedBody::File(plaintext_writer) => {
            let uploads = services.uploads.clone();
            let writer = run_blocking(move || uploads.spool.create_writer().map(Box::new)).await?;
            let writer = append_ciphertext(catalog, digest, plaintext_writer, writer).await?;
            Ok((writer.compute_digest(), ReceivedBody::File(writer)))
        }
    }
}

/// Appends to `writer` the ciphertext of the bytes of `plaintext_writer`, which have `digest`.
pub(super) async fn append_ciphertext(
    catalog: &Catalog,
    digest: FileDigest,
    plaintext_writer: Box<SpoolWriter>,
    writer: Box<SpoolWriter>,
) -> Result<Box<SpoolWriter>, WireError> {
    let open_file = move || {
        let mut file = plaintext_writer.into_temporary_file()?;
        Ok((file.stream_position()? - digest.size, file))
    };
    let (offset, file) = run_blocking(open_file).await?;
    let plaintext = Plaintext { digest, content: Content::File { path: file.path().into(), offset } };
    let key = catalog.select_file_key(&plaintext).await?;
    run_blocking(move || encrypt_file(&plaintext, &key, file.as_file(), *writer).map(Box::new)).await
}

/// Writes the ciphertext of `plaintext`, which is in `file`, to `writer`. It erases `file`. Blocks the thread.
fn encrypt_file(
    plaintext: &Plaintext,
    key: &FileKey,
    file: &std::fs::File,
    mut writer: SpoolWriter,
) -> io::Result<SpoolWriter> {
    let (sender, receiver) = sync_channel::<Vec<u8>>(QUEUE_LENGTH);
    let write_pieces = move || receiver.iter().try_for_each(|piece| writer.write_bytes(&piece)).map(|()| writer);
    std::thread::scope(|scope| {
        let write_thread =
            std::thread::Builder::new().name("spool-private".into()).spawn_scoped(scope, write_pieces)?;
        let (mut stored_length, mut released_length) = (0, 0);
        let result = plaintext.encrypt_pieces(key, move |piece, _| {
            stored_length += piece.len() as u64;
            // Tags take less than 1/1024 of the stored bytes, so the plaintext up to this offset has been read.
            if stored_length - stored_length / 1024 >= released_length + RELEASE_LENGTH {
                // Without holes, the file system keeps the plaintext until the end.
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                let _ = fallocate(file, flags, released_length, RELEASE_LENGTH);
                released_length += RELEASE_LENGTH;
            }
            sender.send(piece).map_err(io::Error::other)
        });
        let writer = write_thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        result.map(|()| writer)
    })
}
