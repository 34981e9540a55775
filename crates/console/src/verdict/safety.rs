//! Is my data safe? The findings are those of `tidewater status`.

use tidewater_health::{self as health, Trouble};

use super::Level::{Down, Good, Risk, Warn};
use super::{Finding, Verdict};

pub fn safety(troubles: &[Trouble]) -> Verdict {
    let finding = |Trouble { verdict, what, remedy, section }: &Trouble| Finding {
        level: match verdict {
            health::Verdict::Failing => Down,
            health::Verdict::Degraded => Warn,
            health::Verdict::Ok => Good,
        },
        text: what.clone(),
        advice: Some(format!("{remedy} See docs/running/operations.md#{section}")),
    };
    Verdict::new(troubles.iter().map(finding).collect(), |worst| match worst {
        Down => "Not every call can be served",
        Risk | Warn => "Yes, but something needs a look",
        Good => "Yes, your data is safe",
    })
}
