# T20: three kinds of wrong bookmark skipped approvals

**Found by** a tester, a model that did not write the code.

| The bookmark | Cause | Fix |
|---|---|---|
| Was saved as JSON, in Python | Its shard's number became text, and the feed found none under the number | Text is taken for the number. Any other key, and an empty bookmark, is `Invalid` |
| Was read under another committee or prefix | It named its network, shard and scope, but not its selection | The selection is mixed into the scope's fingerprint |
| Was an event's id of other shards, with `from_now` | Those were dropped, and the wanted shards began at a new now | Refused as `invalid` |
| Came from gRPC's field `bookmark` | That field was kept bare, for clients of 0.2.0 | It is the named one |

The text keeps its shape, since clients of 0.3.0 parse it strictly. A bookmark of the whole feed still suits any selection: its reader has passed over nothing.

**What stays.** Bookmarks that earlier releases gave must open, and hold nothing more to check. A bare one is taken on trust, and one of 0.3.0 under any selection, for one page.
`executor rescope` uses the bare form on purpose. No page gives one any more.

**Tests.** `users/bookmarks.rs`; `a_bookmark_suits_its_own_selection_and_that_of_the_whole_feed_suits_any`; `both_bookmarks_of_a_page_name_their_feed`; `test_bookmarks_that_went_through_json_are_honoured`.
One of Python's own tests made the second mistake, and was corrected.

**Cost.** Rust clients of 0.2.0 cannot read the feed. A bookmark of a prefix is refused for a committee within it, although that would be safe.
