#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <time.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e9+t.tv_nsec;}
#define N 64
int cmp(const void*a,const void*b){return *(double*)a<*(double*)b?-1:1;}
int main(){for(int k=0;k<40;k++)if(!fork()){
 srand(k);char*names[]={"scattered dep","scattered indep","4pages dep","4pages indep","adjacent pages dep","huge dep"};
 char**p[6][N];char*junk=malloc(1<<20);memset(junk,1,1<<20);
 for(int m=0;m<6;m++){char*b=mmap(0,8<<20,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);b=(char*)(((long)b+(2<<20))&~((2<<20)-1));if(m==5)madvise(b,4<<20,MADV_HUGEPAGE);
  for(int i=0;i<N;i++){int j=(i*37)%N;p[m][i]=(char**)(m<2||m==5?b+j*65536+(rand()%16)*4096+rand()%64*64:m<4?b+j*256:b+j*4096+rand()%64*64);}
  for(int i=0;i<N;i++)*p[m][i]=(char*)p[m][(i+1)%N];}
 double t[6][60];
 for(int r=0;r<360;r++){usleep(4000+rand()%8000);int m=r%6;volatile long s=0;for(int i=0;i<N;i++)s+=(long)p[m][i];now();double a=now();
  if(m==1||m==3){long x=0;for(int i=0;i<N;i++)x+=(long)*p[m][i];s=x;}else{char**q=p[m][0];for(int i=0;i<N;i++)q=(char**)*q;s=(long)q;}
  __builtin_ia32_lfence();t[m][r/6]=(now()-a)/N;for(int i=0;i<1<<18;i+=64)junk[i]++;}
 if(k<2)for(int m=0;m<6;m++){qsort(t[m],60,8,cmp);printf("%s %.0f ns\n",names[m],t[m][30]);}exit(0);}
 while(wait(0)>0);}
