package server

import (
	"lifeboat/internal/model/event"
)

// space is what is in a phone's room, beyond its copies and shares of pages.
type space struct {
	// noRoomFor is what it was sent of the page that is being filled, and did not keep. It is not sent that again.
	noRoomFor event.Spans
	large     largeHeld
}
