package export

import (
	"encoding/hex"
	"io"
	"slices"
	"strconv"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export/jsontext"
)

// writeLines builds each line by hand, because encoding/json would strip the white space from a body.
func writeLines(w io.Writer, src Source, standing Standing) error {
	return writeOpenedLines(w, src, standing, nil)
}

func writeOpenedLines(w io.Writer, src Source, standing Standing, keys []roster.NoteKey) error {
	authorOf := Authors(src)
	lines, marked := 0, NewMarker(w)
	err := writeAll(marked, src, func(stretch []*event.Entry) (encoder, error) {
		gaps := map[*event.Entry]Gaps{}
		for i := 0; i < len(stretch) && (lines+i == 0 || len(standing.Gaps.OnLine(lines+i).Unused) > 0); i++ {
			gaps[stretch[i]] = standing.Gaps.OnLine(lines + i)
		}
		lines += len(stretch)
		return func(b []byte, e *event.Entry) []byte {
			b = AddOpened(AppendLine(b, e, authorOf(e.ID)), &e.Event, keys)
			if part, has := gaps[e]; has {
				return part.AddTo(b)
			}
			return b
		}, nil
	})
	if err != nil {
		return err
	}
	return marked.End()
}

// An Author is what a line says of the phone that wrote it. Its chart is folded by that, so an import needs it.
type Author struct {
	Name   string
	Ward   string // its first
	Copied bool   // it has been on more than one device
}

// An AuthorList knows a site's phones.
type AuthorList interface {
	Author(event.ID) string
	Ward(event.ID) string
	CopiedPhones() []event.PhoneID
}

// Authors gives the author of any of a site's events.
func Authors(site AuthorList) func(event.ID) Author {
	copied := site.CopiedPhones()
	return func(id event.ID) Author {
		return Author{Name: site.Author(id), Ward: site.Ward(id), Copied: slices.Contains(copied, id.Phone)}
	}
}

// AppendLine adds one line of a JSON Lines export, which can be read back as a write.
func AppendLine(b []byte, e *event.Entry, author Author) []byte {
	b = jsontext.AppendEntity(append(b, '{'), e.Entities[0])
	if also := e.Entities[1:]; len(also) > 0 {
		b = jsontext.AppendEntities(append(b, `,"also":`...), also)
	}
	b = jsontext.AppendString(append(b, `,"kind":`...), e.Kind)
	b = append(append(b, `,"body":`...), e.Body...)
	b = jsontext.AppendID(append(b, `,"id":`...), e.ID)
	b = jsontext.AppendString(append(b, `,"author":`...), author.Name)
	b = jsontext.AppendPosition(append(b, `,"position":`...), e.Position)
	b = strconv.AppendInt(append(b, `,"time":`...), e.Time, 10)
	b = appendSeen(append(b, `,"seen":`...), e.Seen)
	b = appendFields(b, &e.Event)
	b = strconv.AppendInt(append(b, `,"stamped":`...), e.Stamped*1000, 10)
	b = appendList(b, "stamped_again_at", e.Again, jsontext.AppendPosition)
	if len(e.SeenAgain) > 0 {
		b = append(b, `,"seen_again":[`...)
		for _, seen := range e.SeenAgain {
			b = append(appendSeen(b, seen), ',')
		}
		b[len(b)-1] = ']'
	}
	if e.ID.Phone != 0 && e.After.Counter != 0 && !event.LostLink(e.ID, e.After) {
		b = jsontext.AppendID(append(b, `,"after":`...), e.After)
	}
	b = appendNotes(b, e)
	if author.Ward != "" {
		b = jsontext.AppendString(append(b, `,"author_ward":`...), author.Ward)
	}
	if author.Copied {
		b = append(b, `,"author_copied":true`...)
	}
	return append(b, "}\n"...)
}

// appendFields adds an event's edges as lists of ids, and any other fields of its author's as hexadecimal.
func appendFields(b []byte, e *event.Event) []byte {
	if e.Fields == "" {
		return b
	}
	b = appendList(b, "replaces", e.Fields.Replaces(), jsontext.AppendID)
	b = appendList(b, "shown", e.Fields.Shown(), jsontext.AppendID)
	if e.Fields.WrittenWhile(event.SignedIn | event.WithoutPIN) {
		b = strconv.AppendBool(append(b, `,"signed_in":`...), e.Fields.WrittenWhile(event.SignedIn))
	}
	if others := e.AsWritten().Fields.WithEdges(nil, nil); others != "" {
		b = append(hex.AppendEncode(append(b, `,"fields":"`...), []byte(others)), '"')
	}
	return b
}

// appendNotes adds what servers have noted on an entry that was imported, or accepted from review.
func appendNotes(b []byte, e *event.Entry) []byte {
	former := slices.DeleteFunc(e.FormerPositions(), func(at event.Position) bool { return at == e.Position })
	b = appendList(b, "former_positions", former, jsontext.AppendPosition)
	if place, placed := e.ImportedPlace(); placed && place.Ahead == 0 {
		b = jsontext.AppendPosition(append(b, `,"formerly_at":`...), place.Position)
	} else if placed {
		b = jsontext.AppendPosition(append(b, `,"listed_before":`...), place.Position)
		b = append(strconv.AppendUint(append(b, `,"listed_ahead":"`...), place.Ahead, 10), '"')
	}
	if e.Fields.Get(event.TagSeenAsWritten) != "" {
		b = appendSeen(append(b, `,"seen_as_written":`...), e.AsWritten().Seen)
	}
	if notes := OrderNotes(e.Fields); notes != "" {
		b = append(hex.AppendEncode(append(b, `,"order_notes":"`...), []byte(notes)), '"')
	}
	return b
}

// OrderNotes picks the server's notes that bear on an entry's place, and that a line does not give by name.
func OrderNotes(fields event.Fields) (notes event.Fields) {
	for tag, value := range fields.All() {
		if tag == event.TagOvertaken || tag >= event.TagFollows && tag < event.TagVoidStamp {
			notes = notes.With(tag, value)
		}
	}
	return notes
}

// appendList adds a named array, unless it is empty.
func appendList[T any](b []byte, name string, list []T, appendItem func([]byte, T) []byte) []byte {
	if len(list) == 0 {
		return b
	}
	b = append(append(append(b, `,"`...), name...), `":[`...)
	for _, item := range list {
		b = append(appendItem(b, item), ',')
	}
	b[len(b)-1] = ']'
	return b
}

// appendSeen adds what the author had seen, by which a site that imports the line tells a conflict from a change of mind.
func appendSeen(b []byte, seen event.Seen) []byte {
	b = append(b, '{')
	if len(seen.All) > 0 {
		b = jsontext.AppendSpans(append(b, `"all":`...), seen.All)
	}
	if len(seen.All) > 0 && len(seen.Essential) > 0 {
		b = append(b, ',')
	}
	if len(seen.Essential) > 0 {
		b = jsontext.AppendSpans(append(b, `"essential":`...), seen.Essential)
	}
	return append(b, '}')
}
