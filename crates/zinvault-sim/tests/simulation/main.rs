//! The simulator's tests. They are one program, so that the long ones overlap.

mod attacks;
mod costs;
mod mesh;
mod overload;
mod quorum;
mod scenarios;
mod upgrade;
