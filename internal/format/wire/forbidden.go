package wire

import "errors"

// ErrHeldForReview is the reason in a [SetAside] for a write that its phone's role forbids. Unlike other refusals it is
// not final, so the phone offers the write again at each welcome. Phones store the text, and know a held write by it, so it must not change.
var ErrHeldForReview = errors.New("this phone's role did not allow it to record care; the record is kept, and an operator can accept it under review")
