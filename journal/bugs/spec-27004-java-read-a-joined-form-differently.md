# spec-27004. Java committed garbled text from a joined form in Shift_JIS, Big5 or GBK

**Fixed.** The search of outside specifications at `aeb32630` found it.

**How it showed.** A handler saved `getParameter("name")`. The same form gave ヤマダ in an ordinary request, and a broken last character in a joined call, which committed. Some parts were fields in only one of the two.

**Cause.** The filter reads a body to check its seal, so `HeldRequest` parses forms in the container's place. It decoded each run of escapes by itself, which cuts a character whose second byte needs no escape. It also guessed at malformed parts, and left `setCharacterEncoding` to a container that may ignore it by then.

**Fix.** The library takes only the forms whose reading is certain, and any other aborts the try, even if the application catches the error.

- A form is split and unescaped as bytes, and then each name and value is decoded whole.
- Parts must follow a strict grammar. The container still says whether the servlet takes parts at all.
- `HeldRequest` keeps the encoding that it is given. Outside Tomcat, whose defaults the tests know, a form must be in ASCII or in declared UTF-8.

| option | why not |
| --- | --- |
| Let the container parse, and check the seal afterwards | It consumes the bytes where no filter sees them. The Servlet API cannot give a body back. |
| Give the body back through Tomcat's replay buffer | It takes reflection into one container's classes. The others would still need this parser. |
| Seal the parsed fields | Every caller would need the container's parser, and the header would change. |

**Test.** `FormsTest` (`sdk/java`). One case damages forms at random, in six charsets and four orders of calls, and demands Tomcat's own answer or a refusal. Before the fix 492 of 1,500 differed, and after it none of 12,000. Jetty and Undertow were not run: a wrapper stands in for them.

**Cost.** None for a well-formed request. A Tomcat that is set to parse the forms of `PUT`, or to drop large ones, is still not followed in a joined call.
