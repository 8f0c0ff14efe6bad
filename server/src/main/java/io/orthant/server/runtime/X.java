package io.orthant.server.runtime;
public final class X {
  static final long SLOT = Integer.getInteger("x.slot", 2000);
  final int[] values;
  public X(String name, int d) { values = java.util.Arrays.stream(System.getProperty("x." + name, "" + d).split(",")).mapToInt(Integer::parseInt).toArray(); }
  public int get() { return values.length == 1 ? values[0] : values[(int) (System.currentTimeMillis() / SLOT % values.length)]; }
  public static final X K = new X("k", 0), B = new X("b", 0), H = new X("h", 0), T = new X("t", 40);
}
