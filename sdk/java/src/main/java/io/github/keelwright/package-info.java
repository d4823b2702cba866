/**
 * Lets independent services commit a change all-or-nothing, through the Keelwright agent that runs
 * beside this process. Start at {@link io.github.keelwright.Keelwright}.
 */
package io.github.keelwright;
