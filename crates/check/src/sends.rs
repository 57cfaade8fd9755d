//! Promise R: a request may take effect only while some send of it has not been refused.

use crate::record::Micros;

#[derive(Default)]
pub(crate) struct Sends {
    standing: u32,
    /// Sends before this are all taken as refused.
    from: Micros,
}

impl Sends {
    pub fn add(&mut self) {
        self.standing += 1;
    }

    pub fn any_stands(&self) -> bool {
        self.standing > 0
    }

    /// The send that left at `sent` is refused.
    pub fn refuse(&mut self, sent: Micros) {
        self.standing = self.standing.saturating_sub(u32::from(sent >= self.from));
    }

    pub fn refuse_all(&mut self, at: Micros) {
        *self = Self { standing: 0, from: at };
    }
}
