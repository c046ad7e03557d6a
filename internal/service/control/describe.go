package control

import (
	"fmt"
	"strings"
	"time"

	"lifeboat/internal/core/server"
)

// namesShown is how many unheard phones a sentence names.
const namesShown = 12

// Describe puts a standing in one line, which starts with its state.
func Describe(st server.Standing) string {
	parts := []string{string(st.State)}
	if st.State == server.Whole {
		parts[0] += " as of " + st.AsOf.Format(time.RFC3339)
	}
	if st.Missing > 0 {
		parts = append(parts, fmt.Sprintf("%d missing", st.Missing))
	}
	if n := len(st.Unheard); n > namesShown {
		parts = append(parts, fmt.Sprintf("not heard: %s and %d more", strings.Join(st.Unheard[:namesShown], ", "), n-namesShown))
	} else if n > 0 {
		parts = append(parts, "not heard: "+strings.Join(st.Unheard, ", "))
	}
	for _, exception := range st.Except {
		parts = append(parts, "except "+exception)
	}
	return strings.Join(parts, "; ")
}
