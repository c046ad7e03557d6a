package serverhost

import "math"

// openFileLimit is as good as none, since sockets and files share no small limit on Windows.
func openFileLimit() int { return math.MaxInt32 }
