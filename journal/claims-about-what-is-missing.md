# Claims about what is missing

Testers (models) found five places where the product stated as a fact something that it could not know. In each, a reader had the data and had dropped the doubt that went with it.

| Claim | Cause | Now |
| --- | --- | --- |
| A patient "has left", though their readmission was missing | Only a chart with no record at all counted as unknown. | The list of gaps keeps the kinds of each chart's holes, in 8 bytes. Any that could admit, move or discharge puts the patient's whereabouts in doubt. |
| An offline chart was "as of" a moment after an allergy that it lacked | A server sends lists and syncs while it waits for phones, dated by its clock. | A list carries the site's standing. One from a rebuilding server does not move the time on. |
| A cut export looked whole | In HTTP/1.0, closing the connection is how an answer ends. | In HTTP/1.0 a file has a length, or is refused. |
| "No phone is unheard", after a write-off | The roll call moves such a phone to the exceptions. | The report names those phones too. |
| A restart changed the rebuild's proof | The server preferred its own checkpoint once the rebuild had been proved. | It gives its own only if no other server has stamped, or if the history does not bear it out. |

## What was not chosen

- **Doubting only the holes after the last discharge.** It would mark fewer patients. But a discharge can be typed after the return that follows it, so position proves nothing.
- **Moving "as of" on only when the site is whole.** One lost phone would then freeze the time for days, and staff would learn to ignore it. It moves on under `gaps` and `caught-up`, and the chart says that earlier records may be lacking.
- **Writing an HTTP/1.0 export to disk first,** to learn its length. A mission's export could fill the server's disk. **Making it twice** fails because two passes need not give the same bytes.
  **Refusing all of HTTP/1.0** would stop small files that work today. So files of up to 8 MiB are held in memory.

## Rejecting a held record

A held record may be a thief's, or the only record of a dose, and the operator can be wrong about which. So a rejection is one more act on the roster, and deletes nothing: the record only stops being counted as waiting.
An acceptance prevails over a rejection in either order, so two servers' logs merge with no rule about time. The cost is that a phone which holds a revoked server's rejected record still cannot retire.

Its roster key was first 140, which another new field had taken at the same time. The CBOR library then drops both fields with no error. It is now 126, and a test checks that keys are unique.
