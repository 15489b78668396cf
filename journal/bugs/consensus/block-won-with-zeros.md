# A block could be won with sealed zeros

Known from the first design. A withheld chunk's ticket was a sealing of zeros, which kept the odds equal to the weight but needed no
copy. From protocol version 4, such a chunk has no ticket.

Cost: if a fraction f of the refresh windows is withheld, the lottery takes 1/(1-f) times as long, up to the 30 s of the founding
ticket. Holders of withheld files win fewer blocks.

Test: `withheld_chunk_has_no_ticket`.
