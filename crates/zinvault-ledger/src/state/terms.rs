//! Measures each volume's term in ledger time too, so that timestamps that are ahead cannot shorten it.

use super::State;

impl State {
    /// Computes the `min_removal_ms` of a volume whose term lasts for `remaining_ms` after the tip.
    ///
    /// A step of the clocks adds at most `idle_delay_ms` to ledger time, so the result includes that margin.
    pub(crate) fn compute_min_removal_ms(&self, remaining_ms: u64) -> Option<u64> {
        let start_ms = self.ledger_time_ms() + self.parameters().idle_delay_ms;
        self.rules().delays_expiry_after_steps.then(|| start_ms.saturating_add(remaining_ms))
    }

    /// Sets `min_removal_ms` in the volumes of an earlier version. The caller must rebuild the index.
    pub(crate) fn set_min_removal_times(&mut self) {
        let expiring_volumes = self.list_volumes().filter(|volume| volume.prefix.deal_count > 0);
        let terms = expiring_volumes.filter_map(|volume| Some((volume.id, volume.find_removal_ms(self.parameters())?)));
        for (volume_id, expires_at_ms) in Vec::from_iter(terms) {
            let min_removal_ms = self.compute_min_removal_ms(expires_at_ms.saturating_sub(self.timestamp_ms()));
            self.volumes
                .get_mut(volume_id)
                .into_iter()
                .for_each(|it| it.get_volume_mut().min_removal_ms = min_removal_ms);
        }
    }

    /// Clears each `min_removal_ms` that ledger time has reached.
    pub(super) fn clear_min_removal_times(&mut self) {
        while let Some(&(time_ms, volume_id)) = self.index.min_removal_times.get_min()
            && time_ms <= self.ledger_time_ms()
            && let Some(mut volume) = self.get_volume(volume_id).cloned()
        {
            volume.min_removal_ms = None;
            self.put_volume(volume);
        }
    }
}
