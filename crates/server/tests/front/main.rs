//! The server and the client, against backends that answer as each test tells them to.

mod access;
mod client;
mod cluster;
mod credentials;
mod dawdlers;
mod fixtures;
mod frames;
mod grpc;
mod http;
mod mock;
mod overload;
mod quotas;
mod refusals;
mod removal;
mod reports;
mod roster;
mod slow;
mod streams;
mod threads;
mod watches;
mod withdrawals;
