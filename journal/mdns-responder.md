# Answering mDNS ourselves

## The problem

Two trials in private network namespaces showed faults in the responder, which was `hashicorp/mdns`.

- A replacement server's adapter was removed, and added again with the same address. No phone found the server in 45 s. A multicast
  membership belongs to an adapter and ends with it, and the server announced itself again only when its *address* changed.
- Answers broke RFC 6762. One to a one-shot query lacked the query's id and question, and one to a query from port 5353 went by unicast.
  Our own client did not mind, but a system's resolver may.

## Options

| Option | Outcome |
| --- | --- |
| Keep the library, and restart it when the adapters change | Would mend the first fault only. The library builds and addresses its own packets. |
| Join the group again every second on the same socket | Not built. Linux lets a socket have 20 memberships by default, and those of adapters that have gone would use them up. |
| Open a new socket every few seconds | Not built. Each leave and join is a multicast packet, the dearest kind on Wi-Fi, and phones announce too. |
| Answer with `miekg/dns`, which the client already used, and open new sockets when the list of adapters and addresses changes | Chosen. The answering is one pure function of about 40 lines, and one dependency goes. |

Phones now find the replugged server 2 s after they start, against 1 s with the adapter left in (one run each).

## What is left out

The responder does not probe for its name, which is made from the device's key. It sends no unasked announcement and no goodbye, so
every record lives for only 10 s. It speaks IPv4 alone, as the client always did.
