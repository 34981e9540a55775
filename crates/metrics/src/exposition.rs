//! Prometheus's text format.

use std::fmt::{Display, Write};

/// The media type of a [`Page`].
pub const MEDIA_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// Names and values.
pub type Labels<'a> = &'a [(&'a str, &'a dyn Display)];

/// Metrics whose names all begin with `tidewater_`.
pub struct Page {
    text: String,
    /// The labels that every sample has, as text.
    common: String,
}

/// One metric on a page. A metric with no samples is still named and explained.
pub struct Metric<'a> {
    page: &'a mut Page,
    name: &'static str,
}

impl Page {
    /// An empty page, whose samples will all have the `common` labels. There must be at least one.
    pub fn new(common: Labels) -> Page {
        let common = common.iter().map(|(name, value)| label(name, value));
        Page { text: String::new(), common: common.collect::<Vec<_>>().join(",") }
    }

    /// Begins a metric that goes up and down.
    pub fn gauge(&mut self, name: &'static str, help: &str) -> Metric<'_> {
        self.begin("gauge", name, help)
    }

    /// Begins a metric that only goes up.
    pub fn counter(&mut self, name: &'static str, help: &str) -> Metric<'_> {
        self.begin("counter", name, help)
    }

    /// Begins a metric that has buckets, a sum and a count.
    pub fn histogram(&mut self, name: &'static str, help: &str) -> Metric<'_> {
        self.begin("histogram", name, help)
    }

    /// The text of the page.
    pub fn finish(self) -> String {
        self.text
    }

    fn begin(&mut self, kind: &str, name: &'static str, help: &str) -> Metric<'_> {
        _ = writeln!(self.text, "# HELP tidewater_{name} {help}\n# TYPE tidewater_{name} {kind}");
        Metric { page: self, name }
    }
}

impl Metric<'_> {
    /// Adds its only sample.
    pub fn is(mut self, value: impl Display) {
        self.sample(&[], value);
    }

    /// Adds a sample for each value of one label.
    pub fn by(
        mut self,
        label: &str,
        samples: impl IntoIterator<Item = (impl Display, impl Display)>,
    ) {
        samples.into_iter().for_each(|(key, value)| self.sample(&[(label, &key)], value));
    }

    /// Adds a sample with any labels.
    pub fn sample(&mut self, labels: Labels, value: impl Display) {
        self.part("", labels, value);
    }

    /// Adds a sample to the part of a histogram whose name ends in `suffix`.
    pub fn part(&mut self, suffix: &str, labels: Labels, value: impl Display) {
        let Page { text, common } = self.page;
        _ = write!(text, "tidewater_{}{suffix}{{{common}", self.name);
        labels.iter().for_each(|(name, value)| _ = write!(text, ",{}", label(name, value)));
        _ = writeln!(text, "}} {value}");
    }
}

fn label(name: &str, value: &dyn Display) -> String {
    let escaped = value.to_string().replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
    format!("{name}=\"{escaped}\"")
}

#[test]
fn a_label_cannot_end_its_line() {
    let mut page = Page::new(&[("region", &"a\"} 1\nb\\")]);
    page.gauge("x", "Help.").is(2);
    assert_eq!(page.finish().lines().last(), Some(r#"tidewater_x{region="a\"} 1\nb\\"} 2"#));
}
