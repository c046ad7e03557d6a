// Package truth judges clinical answers against stories whose truth it knows.
//
// A story is what happened to one or two patients, and when each thing was typed, by whom, and on which wristband. Many
// stories are played at once on a real server and four real apps, in memory and on a simulated clock. The judge then reads
// the apps' boards, charts and papers, the API's lists and charts, the daily report and the exports, as their users would.
//
// Its invariants:
//  1. The truth comes from the story alone. Each act says whose care it was, and in which stay, so facts.go infers
//     nothing. Answers are read as JSON and CSV, and no rule of package clinic is used to judge them.
//  2. Staff know only the story and their own screen. They name an order or a stay only if the app shows it. An outside
//     system names no stay.
//  3. An answer is right, or is visibly in doubt about that very question. No doubt excuses a patient in care who is on no
//     board, or an allergy that is not shown.
//  4. While a story's records tell a lie that nothing could detect, such as care that was typed on the wrong patient and is
//     not yet corrected, it is judged on its allergies, tourniquets, wrong blood and open orders, and on who is in care. A
//     wristband whose records tell of one plain stay is also held to what they say of its place, triage, flag and doses.
package truth
