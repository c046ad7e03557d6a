// Package words compares names, reads numbers as people type them, and joins the parts of sentences.
// It knows nothing of charts, so it is in the lowest layer, and the core compares names by it too.
package words
