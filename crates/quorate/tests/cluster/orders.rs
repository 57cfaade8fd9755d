//! Orders to the fleet, and the status that advises them.
