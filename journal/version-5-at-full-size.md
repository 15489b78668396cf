# Version 5 at full size

## Question

Do the new pace, seals in the deal's block and releases on a report meet the main job's targets on 1,000 real nodes, and what does a node then cost?
Blocks come twice as often, and their cost and their crossing time grow with the voters, so neither 40 operators on one machine nor the simulator can tell.
