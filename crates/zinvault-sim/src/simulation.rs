//! The event loop, which connects the world to its actors.

use std::sync::Arc;

use zinvault_consensus::{Action, ChainBlock, ChainView, StoreWrite};
use zinvault_holder::Action as HolderAction;

use crate::config::WorldConfig;
use crate::report::Metrics;
use crate::world::{ActorTimer, NodeIndex, World};

/// A participant other than an engine or a holder: a model, a fault, an adversary or a check.
#[allow(unused_variables)]
pub trait Actor {
    /// Called when the actor is added with token 0, and then for each [`World::set_timer`] of this actor.
    fn handle_timer(&mut self, world: &mut World, token: u64) {}

    /// Called after the view of node `index` has changed. `previous` is `None` after a start.
    fn handle_view(&mut self, world: &mut World, index: NodeIndex, previous: Option<&ChainView>, view: &ChainView) {}

    /// Called once for each height, in order, when the first node finalizes it.
    fn handle_final_block(&mut self, world: &mut World, block: &Arc<ChainBlock>) {}

    /// Sees each action of node `index` before the world performs it, and may replace or suppress it.
    fn filter_action(&mut self, world: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        Some(action)
    }

    /// Like [`Actor::filter_action`], for the holder of node `index`. To stand in for the world's result of an action,
    /// suppress the action and call [`World::schedule_holder_event`].
    fn filter_holder_action(
        &mut self,
        world: &mut World,
        index: NodeIndex,
        action: HolderAction,
    ) -> Option<HolderAction> {
        Some(action)
    }

    /// Called at the end of the run.
    fn finish_run(&mut self, world: &mut World) {}
}

/// A world with its actors.
pub struct Simulation {
    pub world: World,
    actors: Vec<Box<dyn Actor>>,
}

impl Simulation {
    /// Starts all nodes, with every check.
    pub fn new(config: WorldConfig) -> Self {
        let mut simulation = Self { world: World::new(config), actors: Vec::new() };
        crate::checks::add_checks(&mut simulation);
        simulation
    }

    /// Adds `actor`. Actors see each event in the order in which they were added.
    pub fn add_actor(&mut self, actor: impl Actor + 'static) {
        self.world.current_actor = self.actors.len();
        self.world.set_timer(0, 0);
        self.actors.push(Box::new(actor));
    }

    /// Advances virtual time by `duration_ms`.
    pub fn run_for(&mut self, duration_ms: u64) {
        let end_ms = self.world.now_ms() + duration_ms;
        loop {
            while let Some(index) = self.world.take_active_node() {
                self.drain_node(index);
            }
            match self.world.process_next_event(end_ms) {
                Some(Some(ActorTimer { actor, token })) => {
                    self.world.current_actor = actor;
                    self.actors[actor].handle_timer(&mut self.world, token);
                }
                Some(None) => {}
                None => return,
            }
        }
    }

    /// Runs until `is_done` holds, or for `timeout_ms`.
    pub fn run_until(&mut self, timeout_ms: u64, is_done: impl Fn(&World) -> bool) {
        const POLL_INTERVAL_MS: u64 = 2_000;

        let deadline_ms = self.world.now_ms() + timeout_ms;
        while self.world.now_ms() < deadline_ms && !is_done(&self.world) {
            self.run_for(POLL_INTERVAL_MS);
        }
    }

    fn visit_actors(&mut self, mut visit: impl FnMut(&mut dyn Actor, &mut World)) {
        for (actor_index, actor) in self.actors.iter_mut().enumerate() {
            self.world.current_actor = actor_index;
            visit(actor.as_mut(), &mut self.world);
        }
    }

    fn drain_node(&mut self, index: NodeIndex) {
        while let Some(action) = self.world.poll_action(index) {
            if let Action::Persist(StoreWrite::Finalize { blocks, .. }) = &action {
                for (block, _) in blocks {
                    if block.header().parent_hash == self.world.final_state.tip_hash() {
                        self.world.content.record_block(block);
                        self.visit_actors(|actor, world| actor.handle_final_block(world, block));
                        self.world.set_final_block(block);
                    }
                }
            }
            let mut action = Some(action);
            self.visit_actors(|actor, world| {
                action = action.take().and_then(|it| actor.filter_action(world, index, it))
            });
            if let Some(action) = action {
                self.world.perform_action(index, action);
            }
        }
        if let Some((previous, view)) = self.world.poll_view(index) {
            self.visit_actors(|actor, world| actor.handle_view(world, index, previous.as_deref(), &view));
        }
        while let Some(action) = self.world.poll_holder_action(index) {
            let mut action = Some(action);
            self.visit_actors(|actor, world| {
                action = action.take().and_then(|it| actor.filter_holder_action(world, index, it))
            });
            if let Some(action) = action {
                self.world.perform_holder_action(index, action);
            }
        }
    }

    /// Ends the run.
    pub fn into_metrics(mut self) -> Metrics {
        self.visit_actors(|actor, world| actor.finish_run(world));
        let simulated_ms = self.world.now_ms();
        let World { config, final_state, metrics, .. } = self.world;
        Metrics { block_count: final_state.height(), chain_digest: final_state.tip_hash(), ..metrics }
            .describe_run(&config, simulated_ms)
    }
}
