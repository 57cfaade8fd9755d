//! Shards and nodes that are cut off or paused, and what they heard before.
