//! Text that a node chose, on its way to a terminal or a log.

const MAX_CHARACTERS: usize = 1_000;

/// Returns `text` as one line of bounded length, in which every unprintable character is escaped.
pub fn escape_node_text(text: &str) -> String {
    let (mut characters, mut line) = (text.chars(), String::new());
    for character in characters.by_ref().take(MAX_CHARACTERS) {
        match character {
            '"' | '\'' | '\\' => line.push(character),
            _ => line.extend(character.escape_debug()),
        }
    }
    line + characters.next().map_or("", |_| "...")
}
