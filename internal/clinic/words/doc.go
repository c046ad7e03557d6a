// Package words compares names, reads numbers as people type them, and joins the parts of sentences.
package words
