//! What a restored fleet holds, and who is taken for one of its own.
