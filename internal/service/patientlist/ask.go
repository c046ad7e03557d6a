package patientlist

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/service/sheet"
)

// notStated is the answer that a value says nothing of a patient's sex or triage. It is then kept in their note.
const notStated = "not-stated"

var notInID = regexp.MustCompile(`[^a-z0-9]+`)

// cellWords folds a cell's case and accents, and reads the underscores of a form's code as spaces.
func cellWords(cell string) string {
	return strings.TrimSpace(strings.ReplaceAll(words.Fold(cell), "_", " "))
}

// askAbout asks what a value means, once for all the rows that have it in a column. It returns the answer, if there is one.
// The question's id comes from the heading and the value, so that an answer never passes to another value when the file is edited.
func (r rowReader) askAbout(column Column, cell, question string, choices ...string) string {
	subject := cellWords(column.Heading) + "\n" + cellWords(cell)
	hash := sha256.Sum256(fmt.Appendf(nil, "%d %s", column.number, subject))
	id := notInID.ReplaceAllString(fmt.Sprintf("%.24s-%x", subject, hash[:4]), "-")
	return r.interview.Ask(sheet.Question{
		ID: strings.TrimPrefix(id, "-"), Choices: choices,
		Text: fmt.Sprintf("Column %d, %.80q, has %.200q. %s", column.number, column.Heading, cell, question),
	})
}

// settle has the operator choose the value of a cell that could not be read. Until they have, it returns why it could not.
func (r rowReader) settle(column Column, cell string, unread error, choices ...string) (meaning, value string, err error) {
	switch answer := r.askAbout(column, cell, "What does that stand for?", append(choices, notStated)...); answer {
	case "":
		return column.Meaning, "", unread
	case notStated:
		return note, column.labelled(cell), nil
	default:
		return column.Meaning, answer, nil
	}
}
