//! The metadata server, on disks that are kept in memory.

use futures::future::BoxFuture;
use tidewater_consensus::memory::MemoryDisks;
use tidewater_metadata::{Config, MetadataServer};
use tidewater_net::Env;

use super::Program;

pub struct MetaServer {
    pub config: Config,
    pub disks: MemoryDisks,
}

impl Program for MetaServer {
    fn run(&self, env: Env) -> BoxFuture<'static, Option<String>> {
        let (config, disks) = (self.config.clone(), self.disks.open());
        Box::pin(async move {
            match MetadataServer::start(&env, config, disks).await {
                Ok(server) => {
                    // The most careless operator, so that only the other nodes prevent a second bootstrap.
                    server.allow_bootstrap();
                    tokio::select! {
                        biased;
                        fault = server.failed() => Some(fault.to_string()),
                        () = server.outdated() => None,
                    }
                }
                Err(error) => Some(error.to_string()),
            }
        })
    }

    fn power_cut(&self) {
        self.disks.power_cut();
    }
}
