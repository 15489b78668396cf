//! `ring`'s AES-256-GCM as the AEAD of `aead-stream`. It is 3.5 times as fast as that of the crate `aes-gcm`.

use aead_stream::aead::consts::{U12, U16};
use aead_stream::aead::inout::InOutBuf;
use aead_stream::aead::{AeadCore, AeadInOut, Error, Nonce, Tag, TagPosition};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, UnboundKey};

pub(crate) struct Aes256Gcm(LessSafeKey);

impl Aes256Gcm {
    pub fn new(key: &[u8; 32]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("an AES-256 key has 32 bytes")))
    }
}

impl AeadCore for Aes256Gcm {
    type NonceSize = U12;
    type TagSize = U16;
    const TAG_POSITION: TagPosition = TagPosition::Postfix;
}

impl AeadInOut for Aes256Gcm {
    fn encrypt_inout_detached(
        &self,
        nonce: &Nonce<Self>,
        associated_data: &[u8],
        buffer: InOutBuf<'_, '_, u8>,
    ) -> Result<Tag<Self>, Error> {
        let (nonce, bytes) = (ring::aead::Nonce::assume_unique_for_key(nonce.0), buffer.into_out_with_copied_in());
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(associated_data), bytes).map_err(|_| Error)?;
        tag.as_ref().try_into().map_err(|_| Error)
    }

    fn decrypt_inout_detached(
        &self,
        nonce: &Nonce<Self>,
        associated_data: &[u8],
        buffer: InOutBuf<'_, '_, u8>,
        tag: &Tag<Self>,
    ) -> Result<(), Error> {
        let (nonce, bytes) = (ring::aead::Nonce::assume_unique_for_key(nonce.0), buffer.into_out_with_copied_in());
        let result = self.0.open_in_place_separate_tag(nonce, Aad::from(associated_data), tag.0.into(), bytes, 0..);
        result.map(drop).map_err(|_| Error)
    }
}
