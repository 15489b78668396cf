# The main job at full size

## Question

Where does an upload's wait go on 1,000 real nodes with a core each and 60 gateways, on both link models and on slow links,
before and after the near mesh, pushed receipts and sealing on arrival? One machine cannot answer it: the cost of votes,
look-ups and certificates grows with the number of voters, and 100 operators at the peak already fill 100 cores.
