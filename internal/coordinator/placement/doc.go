package placement

// # Placement
//
// The controller spreads replicas so that nodes have similar replica counts, data and write rates.
// A mirror goes outside its owner's failure domain, if another has an available node.
//
// Each node prefers a fixed set of partners for its followers. That keeps connections few, and
// still divides a lost node's volumes among several nodes.
//
// Constant: value
//   - Partners of a node: 8 in its region, and 4 in each other region.
//   - Fill up to which a node takes new replicas: 70% of its usable space, or 3 points above the
//     region's mean if that is higher.
//   - Fill at which standbys start to leave a node: 5 points above that limit, or assigned copies
//     above 88% while a first copy there waits for space.
//   - Fill that a drain, move or rebuild may reach if no node has room: 88%.
//
// Each volume gets the most copies that the available nodes have room for, also during an outage.
// Its second copy precedes every other volume's third: a mirror or a witness gives its copy up for
// that, except a synchronous volume's witness in the third region. If a region lacks room for
// mirrors and has more than half of another region's standbys, those move to the third region,
// unless their region was chosen.
