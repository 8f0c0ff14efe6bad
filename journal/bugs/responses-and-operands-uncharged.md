# Unread responses and wide counts ended their entry node

Found by an independent tester (a model), area `limits`.

47 unread listings of 60,000 tags, or 60 concurrent counts with 1 MB of tag names, filled a heap of 512 MiB.

**Cause.** A request was charged its body. Only pages of IDs reserved their response, and nothing reserved the parsed operands, which take up to 30 times their text.

**Fix.** Both happen in `Dispatcher`, for every endpoint. A request with over 256 words in its expressions and tag lists reserves 160 bytes for each before it is parsed.
A read's response above 8 KiB is reserved until it has been sent, or is replaced by 429. A write's is not, since 429 says that nothing was applied.
I did not reserve a listing's `limit` in advance: `limit=100000` would then be refused on clusters with a hundred tags.

**Cost.** One scan of the expression text. Wide requests get 429 sooner.

**Tests.** `HttpServerTest.refusesALargeResponseWhileAnotherIsUnread` and `chargesTheParsedFormOfAWideExpression`.
