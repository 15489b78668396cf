//! Credits that an account sets aside for a group of deals, so that the ledger records all of them or none.
//!
//! The first recorded deal of a group needs the price of the whole group, and reserves what the others cost. Reserved
//! credits stay in the balance, but no other deal, withdrawal or fee can spend them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::account::Account;
use crate::deal::Deal;
use crate::error::{DealError, ensure};
use crate::ids::{Credits, Tick};

/// A reservation ends this many ticks after its last deal: an hour in the production profile.
pub const RESERVATION_LIFETIME_TICKS: Tick = 360;

/// Chosen by the account, and unique among its groups.
pub type ReservationId = u64;

/// What a deal of a group states under its signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReservationTag {
    pub id: ReservationId,
    /// The price of the group, which counts only if the reservation is not open. Zero makes the deal end the reservation.
    pub total_price: Credits,
}

impl ReservationTag {
    /// Returns the tag of the group's last deal, which frees the credits that the group has not spent.
    pub fn to_closing(self) -> Self {
        Self { total_price: 0, ..self }
    }
}

/// An open reservation. It stays open without credits, so that a released deal does not reserve the group's price again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reservation {
    pub id: ReservationId,
    pub credits: Credits,
    /// The last tick at which it is open.
    pub expiry_tick: Tick,
}

impl Account {
    fn list_open_reservations(&self, tick: Tick) -> impl Iterator<Item = &Reservation> {
        self.reservations.iter().filter(move |reservation| tick <= reservation.expiry_tick)
    }

    /// Finds the reservation `id` if it is open at `tick`.
    pub fn find_reservation(&self, id: ReservationId, tick: Tick) -> Option<&Reservation> {
        self.list_open_reservations(tick).find(|reservation| reservation.id == id)
    }

    /// Computes the balance at `tick`, less the credits of all reservations other than `own_id`.
    pub fn compute_available_credits(&self, own_id: Option<ReservationId>, tick: Tick) -> Credits {
        let other_reservations = self.list_open_reservations(tick).filter(|reservation| Some(reservation.id) != own_id);
        other_reservations.fold(self.balance, |credits, reservation| credits.saturating_sub(reservation.credits))
    }

    /// Checks that the account can pay `price` for `deal` at `tick`, and can open the reservation that it names.
    pub(crate) fn check_payment(
        &self,
        deal: &Deal,
        price: Credits,
        tick: Tick,
        max_reservations: usize,
    ) -> Result<(), DealError> {
        ensure!(deal.reservation.is_none() || max_reservations > 0, DealError::UnsupportedReservation);
        let opening_tag =
            deal.reservation.filter(|tag| tag.total_price > 0 && self.find_reservation(tag.id, tick).is_none());
        let price = opening_tag.map_or(price, |tag| tag.total_price.max(price));
        let balance = self.compute_available_credits(deal.reservation.map(|tag| tag.id), tick);
        ensure!(price <= balance, DealError::InsufficientBalance { balance, price });
        ensure!(
            opening_tag.is_none() || self.list_open_reservations(tick).count() < max_reservations,
            DealError::TooManyReservations { account_id: deal.account_id, max_reservations }
        );
        Ok(())
    }

    /// Takes `price` out of the reservation of `tag`, so that it can be debited. [`Self::check_payment`] must have passed.
    pub(crate) fn draw_on_reservation(&mut self, tag: Option<ReservationTag>, price: Credits, tick: Tick) {
        self.reservations.retain(|reservation| tick <= reservation.expiry_tick);
        let Some(ReservationTag { id, total_price }) = tag else { return };
        let open_reservation = self.reservations.extract_if(.., |reservation| reservation.id == id).next();
        let credits = open_reservation.map_or(total_price, |reservation| reservation.credits).saturating_sub(price);
        let expiry_tick = tick.saturating_add(RESERVATION_LIFETIME_TICKS);
        self.reservations.extend((total_price > 0).then_some(Reservation { id, credits, expiry_tick }));
    }
}
