//! Modes as POSIX's `chmod` takes them: `640`, or `u+w,go=rX`.

use std::str::FromStr;

const ALL_BITS: u16 = 0o7777;
const SET_ID_BITS: u16 = 0o6000;
const OPERATORS: [char; 3] = ['+', '-', '='];

/// Parses permission bits in octal.
pub fn octal_mode(text: &str) -> Result<u16, &'static str> {
    let mode = u16::from_str_radix(text, 8).ok().filter(|_| !text.starts_with('+'));
    mode.filter(|&mode| mode <= ALL_BITS).ok_or("expected an octal mode such as 644")
}

/// New permission bits, or a way from the old ones to them.
#[derive(Clone)]
pub enum Mode {
    Octal(u16),
    Symbolic(Vec<Action>),
}

/// One operator of a symbolic mode.
#[derive(Clone)]
pub struct Action {
    /// The bits of the classes that it names. If it names none, the umask says whom it is for.
    classes: Option<u16>,
    operator: char,
    letters: String,
}

impl FromStr for Mode {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Mode, Self::Err> {
        octal_mode(text).map(Mode::Octal).or_else(|_| {
            let clauses: Option<Vec<_>> = text.split(',').map(parse_clause).collect();
            let clauses = clauses.ok_or("expected an octal mode such as 644, or one like g+rX")?;
            Ok(Mode::Symbolic(clauses.concat()))
        })
    }
}

fn parse_clause(clause: &str) -> Option<Vec<Action>> {
    let (named, actions) = clause.split_at(clause.find(OPERATORS)?);
    let classes = named.chars().try_fold(0, |bits, letter| match letter {
        'u' => Some(bits | 0o4700),
        'g' => Some(bits | 0o2070),
        'o' => Some(bits | 0o1007),
        'a' => Some(ALL_BITS),
        _ => None,
    })?;
    let classes = Some(classes).filter(|_| !named.is_empty());
    let action = |(operator, letters): (char, &str)| {
        let is_valid =
            ["u", "g", "o"].contains(&letters) || letters.chars().all(|it| "rwxXst".contains(it));
        is_valid.then(|| Action { classes, operator, letters: letters.into() })
    };
    let operators = actions.chars().filter(|it| OPERATORS.contains(it));
    operators.zip(actions.split(OPERATORS).skip(1)).map(action).collect()
}

impl Mode {
    /// What becomes of the bits `old`. A directory loses its set-id bits only to an `s`, so that a team's tree goes on
    /// handing down its group.
    pub fn applied_to(&self, old: u16, is_directory: bool, umask: u16) -> u16 {
        match self {
            Mode::Octal(mode) if is_directory => mode | old & SET_ID_BITS,
            Mode::Octal(mode) => *mode,
            Mode::Symbolic(actions) => {
                actions.iter().fold(old, |mode, it| it.applied_to(mode, is_directory, umask))
            }
        }
    }
}

impl Action {
    fn applied_to(&self, mode: u16, is_directory: bool, umask: u16) -> u16 {
        let bits_of = |letter| match letter {
            'r' => 0o444,
            'w' => 0o222,
            'x' => 0o111,
            'X' if is_directory || mode & 0o111 != 0 => 0o111,
            's' => SET_ID_BITS,
            't' => 0o1000,
            'u' => (mode >> 6 & 7) * 0o111,
            'g' => (mode >> 3 & 7) * 0o111,
            'o' => (mode & 7) * 0o111,
            _ => 0,
        };
        let bits = self.letters.chars().fold(0, |bits, letter| bits | bits_of(letter));
        let bits = bits & self.classes.unwrap_or(!umask);
        let kept = if is_directory { SET_ID_BITS } else { 0 };
        match self.operator {
            '+' => mode | bits,
            '-' => mode & !bits,
            _ => mode & (kept | !self.classes.unwrap_or(ALL_BITS)) | bits,
        }
    }
}

#[test]
fn modes_change_as_by_chmod() {
    let (file, directory) = (false, true);
    for (text, old, is_directory, new) in [
        ("1750", 0o644, file, 0o1750),
        ("g+rX", 0o600, file, 0o640),
        ("g+rX", 0o700, file, 0o750),
        ("g+rX", 0o600, directory, 0o650),
        ("u+w,go=", 0o2455, file, 0o600),
        ("g=u-w", 0o700, file, 0o750),
        ("+w", 0o444, file, 0o644),
        ("-w", 0o666, file, 0o466),
        ("a-w", 0o666, file, 0o444),
        ("=rw", 0o777, file, 0o644),
        ("g=rx", 0o2775, directory, 0o2755),
        ("750", 0o2775, directory, 0o2750),
        ("g-s", 0o2775, directory, 0o775),
        ("g+s,+t", 0o775, directory, 0o3775),
    ] {
        let mode: Mode = text.parse().unwrap();
        assert_eq!(mode.applied_to(old, is_directory, 0o022), new, "{text}");
    }
    for bad in ["", "u", "888", "17777", "+644", "u+q", "z+r", "u+r,", "g=uo", "é+r"] {
        assert!(bad.parse::<Mode>().is_err(), "{bad}");
    }
}
