package sheet

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxOpenQuestions is how many unanswered questions are listed at once. Answering them brings up any others.
const maxOpenQuestions = 100

// A Question is something that a list does not settle by itself, so that the operator must.
type Question struct {
	// ID is the same each time that the list is read. It is safe to type in a shell or a URL.
	ID      string   `json:"id"`
	Text    string   `json:"text"`
	Choices []string `json:"choices"`
	Answer  string   `json:"answer,omitempty"` // one of the choices, once the operator has made it
}

// Answers has the operator's choices, by the ID of each question.
type Answers map[string]string

// ParseAnswers reads answers that are each written as ID=CHOICE.
func ParseAnswers(texts []string) (Answers, error) {
	answers := Answers{}
	for _, text := range texts {
		id, choice, _ := strings.Cut(text, "=")
		if id == "" || choice == "" {
			return nil, fmt.Errorf("the answer %.80q should be a question's id, then =, then a choice", text)
		}
		if earlier, given := answers[id]; given && earlier != choice {
			return nil, fmt.Errorf("%.80q is answered in two ways", id)
		}
		answers[id] = choice
	}
	return answers, nil
}

// An Interview gathers the questions that one reading of a list raises, and looks up their answers.
type Interview struct {
	answers   Answers
	questions []Question
	seen      map[string]bool
	open      int
	err       error
}

// NewInterview starts with the answers that the operator has given so far.
func NewInterview(answers Answers) *Interview {
	return &Interview{answers: answers, questions: []Question{}, seen: map[string]bool{}}
}

// Ask notes a question, and returns its answer, or nothing if it has none yet.
func (in *Interview) Ask(q Question) string {
	first := !in.seen[q.ID]
	q.Answer = in.Choice(q.ID, q.Choices)
	if first && q.Answer == "" {
		in.open++
	}
	if first && (q.Answer != "" || in.open <= maxOpenQuestions) {
		in.questions = append(in.questions, q)
	}
	return q.Answer
}

// Choice returns a choice that the operator may make unasked, or nothing if they have made none.
func (in *Interview) Choice(id string, choices []string) string {
	in.seen[id] = true
	answer := in.answers[id]
	if answer != "" && !slices.Contains(choices, answer) {
		in.err = fmt.Errorf("%.80q is no answer to %s; the choices are %s", answer, id, strings.Join(choices, ", "))
		return ""
	}
	return answer
}

// Questions is those that have been asked, in order.
func (in *Interview) Questions() []Question { return in.questions }

// Waiting reports whether any of them is unanswered.
func (in *Interview) Waiting() bool { return in.open > 0 }

// Err is set if an answer was not among its question's choices.
func (in *Interview) Err() error { return in.err }

// Notes has a sentence for each answer that no question called for, since it may have been mistyped.
func (in *Interview) Notes() (notes []string) {
	for _, id := range slices.Sorted(maps.Keys(in.answers)) {
		if !in.seen[id] {
			notes = append(notes, fmt.Sprintf("This list has no question %.80q, so that answer is not used.", id))
		}
	}
	return notes
}
