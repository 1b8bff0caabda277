/* Sets of up to five members, as bit masks. */
#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) >> (index)) & 1)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3) + HAS(mask, 4))

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define MIN(left, right) ((left) < (right) -> (left) : (right))
