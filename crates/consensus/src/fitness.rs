//! What a node's server thinks of it as a leader, beside the other voters. Only time depends on it.

/// It counts only while a majority of the set are willing to lead and reach as many learners. So only a minority steps
/// back, and never the only node that can do the work.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Fitness {
    /// It leads its share of the groups.
    #[default]
    Fit,
    /// It keeps the groups that it leads, and takes no more.
    Strained,
    /// It hands them all over.
    Unfit,
}
