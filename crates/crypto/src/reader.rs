//! Reads the fields of `docs/signed-bytes.md` from the front of some bytes.

#[derive(Clone, Copy)]
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    /// Takes `prefix` if it comes next.
    pub fn skip(&mut self, prefix: &[u8]) -> bool {
        self.0.strip_prefix(prefix).map(|rest| self.0 = rest).is_some()
    }

    pub fn raw(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    pub fn number(&mut self) -> Option<u64> {
        self.raw(8)?.try_into().ok().map(u64::from_be_bytes)
    }

    pub fn length(&mut self) -> Option<usize> {
        self.number()?.try_into().ok()
    }

    pub fn bytes(&mut self) -> Option<&'a [u8]> {
        self.length().and_then(|length| self.raw(length))
    }
}

/// Appends what [`Reader::length`] reads.
pub(crate) fn put_length(length: usize, to: &mut Vec<u8>) {
    to.extend((length as u64).to_be_bytes());
}

/// Appends what [`Reader::bytes`] reads.
pub(crate) fn put_bytes(bytes: &[u8], to: &mut Vec<u8>) {
    put_length(bytes.len(), to);
    to.extend(bytes);
}
