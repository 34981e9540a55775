//! With one call at a time and no faults, every answer is exactly the model's.

use proptest::prelude::*;
use tidewater_protocol::User;
use tidewater_simulator::cluster::{Cluster, Shape, TIMEOUT};
use tidewater_simulator::history::Op;
use tidewater_simulator::model::Tree;
use tidewater_simulator::workload::{Mix, Workload};

use crate::EAST;

const CALLS: usize = 300;

/// The calls of a workload, which shrink by leaving some out.
fn calls() -> impl Strategy<Value = Vec<(User, Op)>> {
    any::<u64>().no_shrink().prop_flat_map(|seed| {
        let mut workload = Workload::new(Mix::default().with_several_users(), seed);
        let draw = |_| {
            let (user, op) = workload.draw();
            workload.applied(&user, &op);
            (user, op)
        };
        let calls: Vec<_> = (0..CALLS).map(draw).collect();
        let kept = proptest::collection::vec(proptest::bool::weighted(0.98), CALLS);
        kept.prop_map(move |kept| {
            calls
                .iter()
                .zip(kept)
                .filter(|(_, is_kept)| *is_kept)
                .map(|(call, _)| call.clone())
                .collect()
        })
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, failure_persistence: None, ..Default::default() })]

    #[test]
    fn several_users_get_the_answers_of_the_model(calls in calls()) {
        let report = Cluster::run(0, Shape::default(), async |cluster| {
            let (caller, mut model) = (cluster.caller(EAST).await?, Tree::default());
            for (user, op) in calls {
                let expected = model.apply(&user, &op);
                let record = caller.call_as(user, op, TIMEOUT).await;
                assert_eq!(record.result(), Some(&expected), "{record}");
            }
            Ok(())
        });
        prop_assert_eq!(report.result, Ok(()));
    }
}
