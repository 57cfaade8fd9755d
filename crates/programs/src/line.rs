//! The line in which a program is given JSON.

/// `json` must be compact. It may hold three characters at which some readers end a line, as Node.js's
/// `readline` and Python's `splitlines` do. All other text stays as it is, since scripts cut references out of it.
pub fn one_line(json: impl ToString) -> String {
    let mut text = json.to_string();
    for (raw, escaped) in [('\u{85}', r"\u0085"), ('\u{2028}', r"\u2028"), ('\u{2029}', r"\u2029")]
    {
        if text.contains(raw) {
            text = text.replace(raw, escaped);
        }
    }
    text
}
