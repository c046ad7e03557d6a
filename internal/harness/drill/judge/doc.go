// Package judge holds a drill's own record of what phones wrote and were told against what a server ends up with.
// It takes nothing on the product's word, and shares no code with the parts that order, recover or list history.
//
// # What is counted
//
// The disks are read with the radio stopped, and a write that is called copied or safe only after that counts as neither.
// Symbols are counted, and 64 blocks are decoded from phones drawn at random. One that will not decode is a false claim. A
// write adds to each count in these cases:
//
//   - `lost`: It is not in the export, though the reachable phones can recover it, the server said that it had fetched it, or
//     its own disk held it. Or it is nowhere, though it was never safe and its phone lives, or it was copied or safe under
//     custody and at most two phones were lost.
//   - `duplicated`: It is exported twice, or shares its id with another.
//   - `reordered`: It is out of position order or its author's order, comes before something that its author held, has another
//     write's position, or is not at its earliest surviving stamp.
//   - `altered`: Its entities, kind, author or any byte of its body differ, or no phone wrote it.
//   - `false_claims`: It was called copied or safe and would not outlive any two phones, or is a gap that could be known and
//     is not listed, or is listed wrongly. A `whole` that came too soon, as before a carried write was in, or an unheard phone
//     that is not named, counts too. So does a `caught-up` that lacks what a phone which it does not list as unheard could
//     show. The server reports every change of standing to the judge, however brief.
//   - `lost_for_good`: It was told `local`, and is neither in the export nor on any living phone. Nothing is excused. By
//     itself this breaks no promise.
package judge
