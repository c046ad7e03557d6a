// Package budget has the test of how much air each kind of message may take at a site that is in steady work.
//
// It runs the product's server, phones and apps on the drill's radio, all in simulated time. So its figures do not depend
// on the machine, and it says nothing of processors. With -v it prints them.
package budget
