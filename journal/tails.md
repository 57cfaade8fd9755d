# Dropping the tail of a cut-off leader

**Decision:** an entry is applied once every voter has accepted it, or a majority has recorded its commit. A unanimous winner drops what no disk
proves to have been committed. The argument opens `crates/consensus/src/stability.rs`.
