# N1035: order on hold is not offered

- **Found by:** an independent tester (a model).
- **How it showed:** An order that FHIR had put on hold was only in the receiver's history.
- **Cause:** Offers left it out, with drafts and proposals.
- **Fix:** It is offered, and stays on hold if continued, so that one press makes no held drug due. If the sender resumes it, that is raised and offered.
- **Test:** `TestAnOrderOnHoldIsOfferedAndStaysOnHold`.
