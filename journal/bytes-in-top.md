# Bytes in `top`

A user who read 228 MB a second was absent from `top`, which asked only metadata nodes and counted only calls.

| Where to count | |
|---|---|
| Metadata nodes, by the sizes of the files that are opened | An open says nothing of how much is read, or how often |
| Clients, who report what they have moved | The user who is to be found would have to tell |
| **Storage nodes, in the router, by the payloads of clients' calls** | Built. It is one place for every kind of call, and uses the Misra-Gries summary that metadata nodes use for calls. What nodes send each other is left out, so a relayed read counts once |

Calls and bytes share one ranking, in which 32 KiB count as a call. Ranking by the larger of a user's two shares would put whoever reads the only kilobyte of an idle hour first.

**The limit:** a call for a block names no user. So bytes count for a user only under that user's own credential, and those of a shared mount or a gateway show under its machine alone. The cost of counting was not measured.
