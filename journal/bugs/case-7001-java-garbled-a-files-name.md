# case-7001. In Java, a joined upload's file name was garbled

**Fixed.** It came with [sealed bodies](../sealing-in-the-libraries.md), for which the filter parses parts itself. Before that the container did.

**How it showed.** One servlet got the same 36 forms as ordinary and as joined requests. An upload called `é ü.txt` had that name in the first, and `Ã© Ã¼.txt` in the second, which committed.

**Cause.** A request that names no charset, as most do, had its parts' headers read as ISO 8859-1. The test that compared the filter with Tomcat always set UTF-8.
Tomcat also trims a name, decodes the words of RFC 2047, and gives the parts of any multipart type, or none for an empty body. The filter did none of that.

**Fix.** It now does all of those. A form with a broken escape, such as `a=100%`, still aborts its try, where Tomcat 10.1 silently drops the field.

**Test.** `aRequestThatNamesNoCharsetOrIsUntidyReadsAsTheContainerWouldGiveIt`. No other container was compared.
