//! Valid requests that are as large as the limits allow.
