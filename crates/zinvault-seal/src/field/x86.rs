//! x86 vectors of 64-bit lanes.
//!
//! # Safety
//!
//! The methods execute their instruction set unchecked. The types are private to `field`, where only the functions
//! that `detect_kernel` guards by feature detection instantiate them.

use std::arch::x86_64::*;

use super::vector::Vector;

/// Defines methods that consist of intrinsics. See the module's safety section.
macro_rules! wrap_intrinsics {
    ($($visibility:vis fn $name:ident($($parameters:tt)*) $(-> $output:ty)? $body:block)*) => {
        $(#[inline(always)]
        $visibility fn $name($($parameters)*) $(-> $output)? {
            unsafe { $body }
        })*
    };
}

/// Defines `vpmuludq` as assembly. LLVM treats its intrinsic as a 64-bit multiplication of masked values, reassociates
/// those, and then has to emulate some of them with several instructions.
macro_rules! define_multiply_32 {
    ($name:ident, $vector:ty, $register_class:ident, $feature:literal) => {
        #[inline]
        #[target_feature(enable = $feature)]
        fn $name(left: $vector, right: $vector) -> $vector {
            let product;
            // SAFETY: The instruction belongs to the enabled feature and touches only its operand registers.
            unsafe {
                std::arch::asm!(
                    "vpmuludq {}, {}, {}",
                    lateout($register_class) product,
                    in($register_class) left,
                    in($register_class) right,
                    options(pure, nomem, nostack, preserves_flags),
                );
            }
            product
        }
    };
}
define_multiply_32!(multiply_32_avx2, __m256i, ymm_reg, "avx2");
define_multiply_32!(multiply_32_avx512, __m512i, zmm_reg, "avx512f");

#[derive(Clone, Copy)]
pub(super) struct Avx2(__m256i);

impl Vector for Avx2 {
    const LANE_COUNT: usize = 4;

    wrap_intrinsics! {
        fn splat(value: u64) -> Self { Self(_mm256_set1_epi64x(value as i64)) }
        fn read(bytes: &[u8]) -> Self { Self(_mm256_loadu_si256(bytes[..32].as_ptr().cast())) }
        fn write(self, bytes: &mut [u8]) { _mm256_storeu_si256(bytes[..32].as_mut_ptr().cast(), self.0) }
        fn add(self, other: Self) -> Self { Self(_mm256_add_epi64(self.0, other.0)) }
        fn and(self, other: Self) -> Self { Self(_mm256_and_si256(self.0, other.0)) }
        fn or(self, other: Self) -> Self { Self(_mm256_or_si256(self.0, other.0)) }
        fn xor(self, other: Self) -> Self { Self(_mm256_xor_si256(self.0, other.0)) }
        fn subtract(self, other: Self) -> Self { Self(_mm256_sub_epi64(self.0, other.0)) }
        fn has_32_bit_lane(self) -> bool {
            _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi32(self.0, _mm256_setzero_si256()))) != 0
        }
        fn multiply_32(self, other: Self) -> Self { Self(multiply_32_avx2(self.0, other.0)) }
        fn shift_left(self, bit_count: usize) -> Self {
            Self(_mm256_sllv_epi64(self.0, Self::splat(bit_count as u64).0))
        }
        fn shift_right(self, bit_count: usize) -> Self {
            Self(_mm256_srlv_epi64(self.0, Self::splat(bit_count as u64).0))
        }
        fn transpose(rows: [Self; 4]) -> [Self; 4] {
            let even = [_mm256_unpacklo_epi64(rows[0].0, rows[1].0), _mm256_unpacklo_epi64(rows[2].0, rows[3].0)];
            let odd = [_mm256_unpackhi_epi64(rows[0].0, rows[1].0), _mm256_unpackhi_epi64(rows[2].0, rows[3].0)];
            [
                Self(_mm256_permute2x128_si256::<0x20>(even[0], even[1])),
                Self(_mm256_permute2x128_si256::<0x20>(odd[0], odd[1])),
                Self(_mm256_permute2x128_si256::<0x31>(even[0], even[1])),
                Self(_mm256_permute2x128_si256::<0x31>(odd[0], odd[1])),
            ]
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Avx512(__m512i);

impl Vector for Avx512 {
    const LANE_COUNT: usize = 8;

    wrap_intrinsics! {
        fn splat(value: u64) -> Self { Self(_mm512_set1_epi64(value as i64)) }
        fn read(bytes: &[u8]) -> Self { Self(_mm512_loadu_si512(bytes[..64].as_ptr().cast())) }
        fn write(self, bytes: &mut [u8]) { _mm512_storeu_si512(bytes[..64].as_mut_ptr().cast(), self.0) }
        fn add(self, other: Self) -> Self { Self(_mm512_add_epi64(self.0, other.0)) }
        fn and(self, other: Self) -> Self { Self(_mm512_and_si512(self.0, other.0)) }
        fn or(self, other: Self) -> Self { Self(_mm512_or_si512(self.0, other.0)) }
        fn xor(self, other: Self) -> Self { Self(_mm512_xor_si512(self.0, other.0)) }
        fn subtract(self, other: Self) -> Self { Self(_mm512_sub_epi64(self.0, other.0)) }
        fn has_32_bit_lane(self) -> bool { _mm512_cmplt_epu64_mask(self.0, Self::splat(1 << 32).0) != 0 }
        fn multiply_32(self, other: Self) -> Self { Self(multiply_32_avx512(self.0, other.0)) }
        fn shift_left(self, bit_count: usize) -> Self {
            Self(_mm512_sllv_epi64(self.0, Self::splat(bit_count as u64).0))
        }
        fn shift_right(self, bit_count: usize) -> Self {
            Self(_mm512_srlv_epi64(self.0, Self::splat(bit_count as u64).0))
        }
        fn transpose(rows: [Self; 4]) -> [Self; 4] {
            let even = [_mm512_unpacklo_epi64(rows[0].0, rows[1].0), _mm512_unpacklo_epi64(rows[2].0, rows[3].0)];
            let odd = [_mm512_unpackhi_epi64(rows[0].0, rows[1].0), _mm512_unpackhi_epi64(rows[2].0, rows[3].0)];
            let low_indices = _mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13);
            let high_indices = _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15);
            [
                Self(_mm512_permutex2var_epi64(even[0], low_indices, even[1])),
                Self(_mm512_permutex2var_epi64(odd[0], low_indices, odd[1])),
                Self(_mm512_permutex2var_epi64(even[0], high_indices, even[1])),
                Self(_mm512_permutex2var_epi64(odd[0], high_indices, odd[1])),
            ]
        }
    }
}

/// These need AVX-512 IFMA and DQ. The first two add one half of the 104-bit product of the factors' low 52 bits.
impl Avx512 {
    wrap_intrinsics! {
        pub(super) fn add_low_product(self, left: Self, right: Self) -> Self {
            Self(_mm512_madd52lo_epu64(self.0, left.0, right.0))
        }
        pub(super) fn add_high_product(self, left: Self, right: Self) -> Self {
            Self(_mm512_madd52hi_epu64(self.0, left.0, right.0))
        }
        pub(super) fn multiply_64(self, other: Self) -> Self { Self(_mm512_mullo_epi64(self.0, other.0)) }
    }
}
